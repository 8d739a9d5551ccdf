# S18: Deleting idle indexes stalled the backup

An independent test of backups deleted one idle index each second. The continuous backup saved nothing meanwhile, and showed no error.

## The cause

A segment read the changes of every index, each at a fresh epoch. One that had been deleted since had no log, and the segment began again.

## The fix

A segment reads only the logs that hold changes. Those outlast their indexes until they are saved.

The test is `the_backup_goes_on_while_idle_indexes_are_deleted`. The fix costs nothing.
