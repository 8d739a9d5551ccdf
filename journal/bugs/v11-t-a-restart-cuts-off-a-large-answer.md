# A planned restart cuts off the answer to a large bulk

This bug is open. An independent test of planned restarts found it in the fix of R1. Release 0.10 sends no answer at all there.

A SIGTERM stops a bulk of 400,000 small documents after some 17,000. The answer has a 429 for each of the others, 107 MB in all, and has three or four seconds before the process exits. A client on a link of 100 Mbit/s gets a third of it and a lost connection. OpenSearch's clients then send the bulk again, which stores the first part twice unless it has ids or an `Idempotency-Key`.

`TIME_TO_WORK` and `MAX_FINISHING` in `crates/http/src/draining.rs` take no account of an answer's size. Besides, `Reply::into_response` and `filter_path` do nothing once the deadline has passed, and the drain has brought that forward, so the answer is often not compressed either.

`restart_cuts_off_the_answer_to_a_large_bulk.py` is expected to fail.
