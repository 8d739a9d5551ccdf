# R14: The balancer gave up before a request's timeout

**How it showed.** An independent test of clients found that `deploy/haproxy.cfg` waited for 30 minutes, and a request may take an hour. Clients sent it again after the 504.

**The cause.** Nothing tied the two limits.

**The fix.** It waits for 61 minutes, and [its own 504 becomes a 500](v11-r1-a-restart-cut-long-writes-off.md) for a write without a key.

**The tests.** `the_shipped_balancer_outlasts_the_longest_timeout` and `balancer_gives_up_before_a_requests_timeout.py`.

**What it cost.** Nothing.
