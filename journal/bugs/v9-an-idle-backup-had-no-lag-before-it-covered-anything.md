# An idle backup had no lag before it covered anything

**How it showed.** [The simulation of all faults](../operations/testing-backups.md) found it in about one seed of forty. A backup that showed no lag was stopped, and listed nothing of its last stream.

**The cause.** The lag ended with the stream's first snapshot. But an idle log takes up to five seconds more to reach that snapshot's epoch.

**The fix.** A snapshot is awaited until the log has reached it.

**The test.** `an_idle_backup_has_a_lag_until_it_lists_something`, and those seeds.

**The cost.** The cleanup after a snapshot may begin five seconds later.
