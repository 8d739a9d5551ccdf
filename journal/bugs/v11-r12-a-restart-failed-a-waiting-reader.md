# R12: A planned restart failed a waiting reader of changes

**How it showed.** In an independent test of operations, each reader with `wait=30s` at a restarting gateway got the balancer's 502.

**The cause.** Nothing told a request that only waits of the drain.

**The fix.** A reader stops waiting once [its deadline has been brought forward](v11-r1-a-restart-cut-long-writes-off.md), and gets its empty page. Waits for a task, an epoch or health get a 503, and so are sent to another gateway.

**The tests.** `a_stopping_gateway_answers_the_requests_that_would_outlast_it` and `planned_restart_fails_a_waiting_reader_of_changes.py`.

**What it cost.** Nothing.
