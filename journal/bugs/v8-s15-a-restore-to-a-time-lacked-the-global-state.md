# S15: A restore to a time lacked the global state

An independent test of backups restored a time just after a snapshot with `"include_global_state": false`. It got a 200, and no template or script.

## The cause

The restore chose that snapshot's epoch, and then took its definitions too.

## The fix

An epoch of the log always takes its definitions from the log, whichever snapshot has its documents.

The test is `the_epoch_of_a_snapshot_without_the_global_state_is_restored_with_it`. The fix costs nothing.
