# J5: `took` left out a task's first page

**How it showed.** In an independent test of tasks, a `_reindex` of some seconds answered that it took 5 ms.

**The cause.** The clock started anew from the age of the record, which is made only after that page.

**The fix.** The clock never goes back, and the record keeps how long the job had run before it.

**The test.** `took_of_a_write_by_a_query_leaves_out_its_first_page.py`.

**What it cost.** Nothing beyond [J4](v11-j4-a-resumed-task-forgot-its-pause.md).
