# S25: A throttled restore outlasted its lease

An independent test of backups restored 1,860 documents at one a second. After half an hour the restore had lost its own indexes, and failed.

## The cause

A step loaded up to 32 MB at full speed, and then waited for as long as that should have taken. The lease of the hidden indexes was renewed only at the start of a step.

## The fix

The lease is renewed each minute for as long as the job runs. A step takes no further span of documents once it has a second's worth.

The test is `a_restore_keeps_its_indexes_while_it_waits_for_longer_than_their_lease`. The fix costs nothing.
