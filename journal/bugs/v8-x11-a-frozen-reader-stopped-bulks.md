# X11: a client that stopped reading blocked others' bulks

An independent test of connections froze an exporter that had asked for 24 large pages. Other clients' bulks got a 429 for as long as it stayed frozen.

## The cause

An answer is charged until it has been read, and nothing limited that time.

## The fix

A connection is closed once its client has read nothing for 30 seconds. Reading earns time back at a second for each 10 KB, so a trickle does not help. The kernel's `TCP_USER_TIMEOUT` would not have caught that.

The test is `a_slow_reader_gets_its_answer_and_one_that_all_but_stands_still_does_not`. Bulks may still be refused during those 30 seconds, and a client that is paused for longer has to ask again.
