# S1: Dead rows beside clean lists stayed for good

**How it showed.** An independent test of storage deleted listings with large values and few words. They were 57% of a group, and no merge followed.

**The cause.** In a swept table, a segment with its own lists was judged by those lists alone, and its rows by nothing.

**The fix.** If a littered table has no other job, such a segment is judged with its rows. It is merged whole if it is small. Otherwise a sweep takes its lists off it, and its rows are then merged like any others.

**The test.** `deleted_rows_of_a_large_group_stay_for_good.py` and `a_littered_table_has_a_job_wherever_its_garbage_lies`.

**What it cost.** Nothing where the lists are as dead as the rows, since the other jobs come first.
