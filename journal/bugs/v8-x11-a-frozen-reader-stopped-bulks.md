# X11: a client that stopped reading blocked others' bulks

An independent test of connections froze an exporter that had asked for 24 large pages. Other clients' bulks got a 429 for as long as it stayed frozen.

## The cause

An answer is charged until it has been read, and nothing limited that time.

## The fix

A connection is closed once its client has read nothing for 30 seconds. Reading earns time back at a second for each 10 KB, so a trickle does not help. The kernel's `TCP_USER_TIMEOUT` would not have caught that.

The test is `a_slow_reader_gets_its_answer_and_one_that_all_but_stands_still_does_not`. A client that is paused for longer has to ask again.

## What that left

Bulks were still refused during those 30 seconds. A client that read its 24 pages steadily, at 10 KB a second each, could have kept them out for a quarter of an hour.

So the pool now counts the answers that are unread, for each API key. Once those take a third of it, a read whose answer is over 1 MB gets a 429. Cutting off stalled clients sooner when memory is short was rejected:
a slow reader shows progress only every few seconds, and a steady one would never be caught.

The tests are `unread_answers_hold_their_memory_but_leave_most_of_it_to_bulks`, which failed first, and `unread_answers_keep_out_only_the_large_answers_of_their_own_holder`. The first replaces a test that demanded the refusal of the bulk.
It still demands that of a bulk which needs more than is left.

It costs a 429 after the read's work is done. Clients that share a key with the frozen one still have their large reads refused, and so is a bulk that needs over half of the accounts' share.
