# A failed snapshot swept the objects of others

**How it showed.** A review of [an earlier fix](v8-a-failed-snapshot-kept-its-store-full.md) suspected it. In a test, a store showed its objects but not its manifests and anchors, as while it is copied back. A snapshot failed just then, and deleted all objects of the others.

**The cause.** To give its room back, it ran a whole sweep, although nobody had asked for one and the store had just misbehaved.

**The fix.** It deletes only what snapshots wrote that are known to have failed or died. Its own objects alone would not do, since the remains of an earlier failure could then keep a store full for good.

**The test.** `a_snapshot_that_fails_while_its_store_shows_only_some_files_deletes_no_object_of_another` failed before.

**The cost.** If its parent was deleted while it ran, that room comes back only with the next cleanup.
