# A paused gateway raised the alarm for a restore that had succeeded

**Who found it.** An independent test of backups.

**How it showed.** On waking, its next batch was refused, and it logged and counted a failure.

**The cause.** Each job raised the alarm in `fail`, before the coordinator had taken that verdict. Snapshots, deletions, backups and followers did the same.

**The fix.** `Step::once_kept` defers it until the cursor is kept, and drops it if another run's stands. All five use that.

**The test.** `paused_gateway_says_that_a_good_restore_has_failed.py`.

**What it cost.** A gateway that dies just after its verdict is kept raises no alarm. The task still has its error.
