# R1: A planned restart had long writes applied twice

**How it showed.** In an independent test of clients behind the shipped balancer, a restart cut off an `_update_by_query` and a large bulk. HAProxy gave a 502, the clients sent them again, and both were applied twice, with a 200.

**The cause.** Only `http` knew of the drain. It waited ten seconds for what had begun, and then the process exited without an answer.

**The fix.** Once the gateway takes no more connections, every request's `Deadline` is at most 7 s away. A task's client then gets the 500 that names the task, and a bulk sends no further instalment, and gives its 200 with 429s.
A wait that was set before then is cut off after 9 s: a read with a 503, and a write with an unknown outcome. By then the gateway has ended its proposals, so that answer keeps its promise.
The balancer gives a 500 in place of its own 502 or 504, unless the request is a read or has a key.

A bulk could have 32 instalments under way, which on crowded cores outlasted those 7 s, so that one run of its script got a true but needless 500. It now keeps no more under way than the cluster gets through in 2 s.

**What was tried.** HAProxy 2.6 gives no status at all if a server dies during any but the first request of a client's connection. It closes the connection, also with `http-reuse never`.
Only closing every connection after one request would avoid that. So a crash can still have a write without a key sent twice, as it can without a balancer, and `docs/deploying.md` says so.

**The tests.** `a_stopping_gateway_answers_the_requests_that_would_outlast_it`, `a_bulk_whose_time_is_cut_short_says_which_items_to_send_again`, `planned_restart_applies_an_update_by_query_twice.py`, `planned_restart_stores_a_large_bulk_twice.py` and `balancer_has_a_write_sent_again_after_a_crash.py`.

**What it cost.** A request has 7 s after the notice, where it had 10. A definition of over 16 KB that is stuck with a longer `timeout` puts off the cut, so writes may then still be left without an answer.
