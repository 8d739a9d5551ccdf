# A continuous backup rested on a client's snapshot

**How it showed.** [The simulation of all faults](../operations/testing-backups.md) found it. The backup showed no lag, and covered nothing.

**The cause.** Its own snapshot had failed, and it was content with one that a client had taken. That client deleted it.

**The fix.** Only its own snapshots count, for its lag and for whether it needs another.

**The test.** `whatever_a_store_lists_at_any_moment_is_restored_exactly` failed in this way in one of 61 seeds.

**The cost.** None.
