# A planned restart cut off the answer to a large bulk

**Who found it.** An independent test of planned restarts, in the fix of R1. Release 0.10 sends no answer at all there.

**How it showed.** A SIGTERM stopped a bulk of 400,000 small documents after some 17,000. The answer had a 429 for each of the others, 107 MB in all, and three or four seconds before the process exited.
A client on a link of 100 Mbit/s got a third of it and a lost connection. OpenSearch's clients then send the bulk again, which stores the first part twice unless it has ids or an `Idempotency-Key`.

**The cause.** The drain gave every connection ten seconds, whatever the size of its answer. Besides, an answer was neither filtered nor compressed once its deadline had passed, and the drain had brought that forward.

**The fix.** A connection that has brought a write has until 25 s after the signal, and then for as long as the kernel has sent it something in the last 5 s ([later 30](v11-t-a-drain-cut-off-a-steady-reader.md)), up to five minutes in all. The answer to a write is filtered and compressed within its own `timeout`.
`epochal cluster restart`, the unit and the chart had the same mistake, and killed the node after 30 or 35 s. They now wait.

**What was considered.** No fixed time is right, since the link's speed is not known beforehand. A short 500 in place of the long answer would be true, but would hide which items were stored.

**The tests.** `a_stopping_gateway_stays_for_a_client_that_is_slow_to_read_of_its_bulk`, `a_drain_waits_for_the_answer_to_a_write_while_that_is_being_read` and `restart_cuts_off_the_answer_to_a_large_bulk.py`.
That script needs a bulk that outlasts the drain's 7 s, so it ends as having gone wrong on a quick machine. It held on two cores.

**What it costs.** A client that may write can keep a node draining for five minutes, where the bound was 30 s. One that reads nothing keeps it for 25 s. An answer that takes over five minutes is still cut off.
