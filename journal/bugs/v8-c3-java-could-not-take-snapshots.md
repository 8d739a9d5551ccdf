# Java's high-level client could not take snapshots or cancel tasks

**Who found it.** An independent test of clients.

**How it showed.** It got a 400 for adding a repository, for taking and restoring a snapshot, and for cancelling and rethrottling a task.

**The cause.** It repeats its URL in the body and spells out every default. It also names a task by `task_id`, and sends `group_by` with a new rate.

**The fix.** The defaults are taken, and other values that could change the outcome are still refused. `task_id` and `group_by` are obeyed.

**The test.** `a_snapshot_is_taken_and_restored_in_its_spelling` and `a_task_is_rethrottled_and_cancelled_in_its_spelling`.

**What it cost.** Nothing.
