# A failed snapshot kept its store full

**How it showed.** An independent test of the operator's tools took room from a store for some seconds. The continuous backup never went on: `testing/reproducers/backups/full_store_stops_the_continuous_backup_for_good.py`.

**The cause.** A cleanup began only after a snapshot had succeeded. And a full store did not take the note of the failure, so a sweep would have spared the remains for a day.

**The fix.** A snapshot that fails sweeps by itself. If it cannot note its failure, it deletes its record first, and writes the note afterwards. The backup could not have started that cleanup, since it waits while it cannot write.

**The test.** `a_snapshot_that_fills_its_store_gives_the_room_back`.

**The cost.** A snapshot that fails or is cancelled ends later, by one sweep.
