# A drain cut off a client that was reading steadily

**Who found it.** An independent test of planned restarts, in [the fix that lets a large answer be read](v11-t-a-restart-cuts-off-a-large-answer.md).

**How it showed.** A draining gateway exited after 25 to 30 s, in the middle of a bulk's answer, although the client was reading 40 KB a second. Without the signal, the same client got all of it.

**The cause.** The drain gave up once the socket had sent nothing for 5 s. But Linux grows the receive buffer of a connection that is used again, and opens its window only after much of that has been read.
So a steady reader can look silent for far longer. A gateway that is not draining allows 30 s.

**The fix.** The drain uses the same constant, so it gives up on no client that a serving gateway would wait for.

**The tests.** `a_drain_waits_for_the_answer_to_a_write_while_that_is_being_read` and `drain_cuts_off_a_client_that_reads_steadily.py`.

**What it costs.** A client that has written, and reads nothing, keeps a node draining for 30 s after the last byte that it took.

**A lead.** Two slow readers with far larger buffers lost their answers without any drain. The 30 s are the likely cause, which was not confirmed.
