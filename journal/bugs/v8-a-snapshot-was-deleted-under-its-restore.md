# A snapshot was deleted under its restore

**How it showed.** [An earlier fix](v8-s23-a-restore-lost-its-snapshot.md) left it. A `DELETE` of a snapshot that was being restored was acknowledged, and so failed that restore.

**The cause.** Only the retention looked for restores.

**The fix.** A restore's task names its snapshot's UUID, and the deletion gets a 503 with OpenSearch's `concurrent_snapshot_execution_exception`.

**The test.** `a_snapshot_cannot_be_deleted_while_it_is_restored` failed before.

**The cost.** None. A restore that begins together with the deletion, or runs in another cluster, can still fail. It then deletes its hidden indexes, as after any failure.
