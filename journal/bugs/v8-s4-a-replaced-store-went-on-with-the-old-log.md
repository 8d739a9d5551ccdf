# A replaced store went on with the old log

**How it showed.** An independent test of backups found it. After a disk was replaced and the definition sent again, epochs were listed that could not be restored.

**The cause.** The job kept its stream, and went on naming definitions that had been on the old disk. A place stood for a store.

**The fix.** `repository.json` has a random identity, which the definition keeps. A registered repository is never set up again, and the refusal says to delete and register it. To begin a new stream unasked would have put backups on a bare mount point.
A store that is rolled back keeps its identity, so each segment also reads the one before it, and the job looks every five seconds whether it still has a snapshot.

**The test.** `a_backup_goes_on_from_a_new_snapshot_if_its_store_is_rolled_back_or_its_snapshots_are_deleted` and `a_store_that_is_away_is_not_set_up_anew_and_its_log_gets_no_hole`.

**The cost.** One or two more reads a second, and one more request for an operator who replaces a store.
