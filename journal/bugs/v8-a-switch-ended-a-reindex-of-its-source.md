# A switch ended a `_reindex` that read its source

**How it showed.** An independent test of switches ran one with `delete_source` beside a `_reindex` of the same index. That stopped half way, with a missing point in time.

**The cause.** Deleting an index closes its pins, and a switch waited only for the tasks that write to its source.

**The fix.** From cluster version 9, the switch lets the pins of writes by a query outlive the index. To wait for readers too would hold the switch up, and miss a request that is no task yet.

**The test.** `a_reindex_goes_on_reading_the_source_that_a_switch_deletes`.

**What it cost.** The source keeps its room on the disks until that `_reindex` has ended.
