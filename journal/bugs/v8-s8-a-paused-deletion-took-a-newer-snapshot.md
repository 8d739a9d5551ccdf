# A paused deletion took a newer snapshot

**How it showed.** An independent test of backups found it. A gateway woke up and deleted the new `nightly`. The other way round, a manifest that arrived after its deletion stayed as a `SUCCESS` without data.

**The cause.** A manifest's path has only the snapshot's name, and a lease cannot fence a store.

**The fix.** From cluster version 9 on, a snapshot has an anchor and a copy of its manifest, with its UUID in their paths. It exists for as long as the anchor does, and the copy stands in for a manifest that is gone. Only this was built.

| Option | Why not |
| --- | --- |
| Delete with `If-Match` | Folders have nothing like it, and `object_store` does not offer it |
| Manifests under their UUIDs alone | Nothing would keep two snapshots from one name, and older builds could not read them |
| A tombstone for each deletion | They could never be removed |

**The test.** `a_deletion_that_is_paused_at_any_call_spares_a_newer_snapshot_of_its_name` and `a_snapshot_that_is_deleted_as_it_ends_does_not_come_back`.

**The cost.** Two more small files for a snapshot. One that is taken before version 9 has no such protection.
