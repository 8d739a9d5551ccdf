# A lost folder of anchors had all snapshots swept

**How it showed.** A review of the fixes of backups found it by reading. With `anchors/` gone, as after a partial copy of a store, no snapshot was listed, and a cleanup deleted all their objects.

**The cause.** [A missing anchor](v8-s16-a-deleted-snapshot-came-back-hollow.md) was the only sign of a deletion.

**The fix.** Each anchor has a spare among its snapshot's objects, and either will do. Tombstones would have needed a write before a full store could be freed, and could never be removed. A spare in `snapshots/` would be a damaged manifest to `bb576157`.

**The test.** `a_store_that_has_lost_its_anchors_or_its_manifests_keeps_its_snapshots` failed before.

**The cost.** One more small file for each snapshot.
