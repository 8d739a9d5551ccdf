# A restore to a time gave a much older state

**How it showed.** An independent test of backups found it. For a time in an outage of the store, it lacked 19 s of writes, with a 200.

**The cause.** All that had piled up became one segment, with one time.

**The fix.** A long segment has the times of its epochs, from [a history of definitions and times](../operations/history-for-backups.md). Where those are not known, the times are refused, and listed as exceptions.

**The test.** `a_time_in_an_outage_gives_the_writes_of_that_time`.

**The cost.** Before cluster version 9, and while the coordinator had no leader, such a restore needs an epoch.
