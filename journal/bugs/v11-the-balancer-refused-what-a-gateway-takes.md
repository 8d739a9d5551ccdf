# The shipped balancer refused what a gateway takes

An independent test of restarts saw it refuse a URL of 20 KB, and read that it closes idle connections after 10 s, and waits for an hour on a machine that has died.

**The fix.** `deploy/haproxy.cfg` has a gateway's limits for both, and TCP's keep-alive. `balancer_refuses_what_a_gateway_takes.py` tests the first two. Each request in flight now takes up to 136 KB in HAProxy, where it took 32.

`on-marked-down shutdown-sessions` would also end the requests of a frozen gateway. But a gateway that drains is marked down too, and a client sends a write again if its connection is closed.
