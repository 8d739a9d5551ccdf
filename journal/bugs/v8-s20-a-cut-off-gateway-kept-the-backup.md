# S20: A gateway that was cut off kept the backup

An independent test of backups cut one gateway off from the store. It kept the task of the continuous backup, so the others, which reached the store, saved nothing.

## The cause

The job never gives up, and its heartbeat kept its lease.

## The fix

After a failure, the gateway tries a small write to the store until that succeeds, and does not renew its lease meanwhile. Another takes a failing backup over only once the same write has succeeded for it.
So if the store is away for all, the job stays where it is. Simply handing it on after each failure would have left it without a runner for most of an outage.

The test is `a_gateway_that_cannot_reach_the_store_leaves_the_backup_to_one_that_can`. A backup that has an error is taken over five seconds later than others.
