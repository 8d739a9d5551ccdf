# W7: A short pause got a keyed write refused much later

An independent test of [the fix for M5](v8-m5-a-large-retry-in-a-socket-was-applied-twice.md) paused a gateway for 5 s during a large write without a key. A new keyed write on that connection got a 503, 18 s afterwards. No release had this bug.

## The cause

The date of a socket that was left full stands until its client pauses, which a busy one never does. The connection was closed only after a keyed request.

## The fix

It is also closed with the first answer behind which nothing is pipelined. To renew its date when the socket is empty for a moment would bring M5 back on a slow link. To close it after any request would drop what is pipelined.

The test is `a_connection_that_was_left_full_is_not_kept_for_a_keyed_write_that_would_seem_old`. Such a client has to connect once more.
