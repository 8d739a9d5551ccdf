# J1: A resumed task emptied a new index

**How it showed.** Found by an independent test of tasks. A `_delete_by_query` lost its gateway before its first batch. Its client made the index anew, and the resumed task emptied that.

**The cause.** A missing pin was taken for a stalled gateway, so the request started over, and looked its names up again. But deleting an index ends the pin too.

**The fix.** A task never starts over, since its pin does not expire. A request that is no task yet may, but only on the ids of its first beginning.

**The test** is `a_resumed_task_leaves_alone_the_index_that_has_taken_the_name_of_its_own`.

**What it cost.** One more look at the catalog as a request begins.
