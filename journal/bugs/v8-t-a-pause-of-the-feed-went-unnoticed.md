# T: A pause of the feed went unnoticed beside a backup

An independent test of the core turned `changes` off and on beside a continuous backup. An older cursor got changes without `_old_source`, and no 410.

## The cause

The job kept the log alive, and clients had the same floor as the job.

## The fix

From cluster version 9, the log remembers when its settings last began to ask for changes, and clients are given none from before.

The test is `a_pause_of_the_feed_ends_its_cursors_though_a_task_follows_the_index`. The fix costs nothing.
