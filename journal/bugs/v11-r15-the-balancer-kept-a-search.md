# R15: Behind the balancer, a search outlived its client

**How it showed.** In an independent test of clients, 20 searches went on after their clients had left.

**The cause.** HAProxy kept its own connection to the gateway open.

**The fix.** `option abortonclose`.

**The test.** `balancer_keeps_the_search_of_a_client_that_left.py`.

**What it cost.** A client that closes its sending side is taken to have left, as it is at a gateway.
