# A sweep hollows what a rollback brings back

This is open.

**How it showed.** [The simulation of all faults](../operations/testing-backups.md) found it in three of its first 200 seeds. A store was rolled back while a sweep or the retention was deleting. What they had deleted was listed again, and its restore failed for missing objects.

**The cause.** Those deletions were right when they were decided on, and reached the store after it had gone back.

**Why it is not fixed.** A sweep could write a file of its own, and look for that before each deletion. But 16 deletions are on their way at any moment, one is enough, and no store makes a deletion depend on another file.
A listing could look for every object, but that is millions of files. Neither was built. Only what had been deleted or had expired is affected, and its restore fails with an error.

**The test.** `a_snapshot_that_a_rollback_brings_back_during_its_sweep_is_whole` is expected to fail. The simulation now makes no rollback that would undo the deletion of a snapshot or a segment.
