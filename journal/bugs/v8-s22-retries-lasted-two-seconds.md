# S22: Twenty seconds of retries lasted two

An independent test of backups had S3 answer `SlowDown` for ten seconds. A restore failed, and deleted what it had loaded.

## The cause

Calls had a limit of seven retries beside that of 20 s, and the library stops at whichever comes first.

## The fix

Only the time limits them, and a pause is at most a second.

The test is `a_call_is_tried_again_more_than_seven_times`. A store that is really gone is reported after 20 s.
