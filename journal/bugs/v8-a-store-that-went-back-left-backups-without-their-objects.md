# A store that went back left backups without their objects

**How it showed.** [The simulation of all faults](../operations/testing-backups.md) found it in two of its first twelve seeds. A snapshot was a `SUCCESS`, or an epoch was listed, and the restore failed for a missing object.

**The cause.** An upload counted once the store had its identity afterwards. That does not show a store that is rolled back later, nor one that was away for the upload and is back for that check.

**The fix.** A snapshot lists its objects before it writes its manifest, and looks for the last one again afterwards. A segment's objects and its predecessor are looked for before it is written, and again before the next one is.
A listing passes over a last segment that lacks any. A file counts as missing only if it is so on both sides of a check of the identity, and a new root and a deleted anchor are looked for once more.

**The test.** `whatever_a_store_lists_at_any_moment_is_restored_exactly`.

**The cost.** For a segment of one index, seven more `HEAD` requests in three rounds. A snapshot makes one more listing, and a missing file takes four reads and not two.
