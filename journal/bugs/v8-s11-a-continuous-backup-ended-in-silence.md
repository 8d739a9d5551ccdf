# A continuous backup ended in silence

**How it showed.** An independent test of backups found it. `POST /_tasks/_cancel` ended it, while the repository still said `continuous`. Deleting idle indexes stalled it, as silently.

**The cause.** Only the request that defined a repository started a job, and nothing measured its progress. The stall came from reading the log of every index, and beginning again when one was gone.

**The fix.** The task cannot be cancelled. To end it and start another would have left a gap. Every gateway compares the definitions with the jobs, starts what is missing under one idempotency key, and reports the lag, which has an alert. Only logs that have a volume are read.

**The test.** `a_cancel_of_all_tasks_spares_the_continuous_backup`, `a_definition_without_a_task_gets_exactly_one` and `the_lag_grows_while_the_store_is_away_and_is_zero_without_a_backup`.

**The cost.** While there is a repository, each gateway asks the coordinator for the jobs every three seconds.
