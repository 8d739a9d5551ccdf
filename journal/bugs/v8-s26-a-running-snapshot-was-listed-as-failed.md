# S26: A running snapshot was listed as failed

An independent test of backups polled the list of snapshots. Each of ten healthy ones was `FAILED` for a moment as it began.

## The cause

A snapshot writes its first file before it has a task, and such a file without a task was taken for dead.

## The fix

The file names the snapshot's pin, which is open from before it is written until the snapshot ends. One is dead only if it has neither pin nor task, and still has no manifest after that.
A period of grace would have hidden real failures.

The test is `a_snapshot_is_listed_as_running_at_each_of_its_uploads`. If a gateway dies as a snapshot begins, that is listed as running for up to 90 s.
