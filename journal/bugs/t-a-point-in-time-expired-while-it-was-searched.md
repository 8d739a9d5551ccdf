# T: A point in time expired while it was searched

**How it showed.** Found by a tester of the core. A search that ran for longer than its `keep_alive` got a 404 well inside its timeout, and the point in time was gone, though its client had never paused:
`testing/reproducers/paging/pit_expires_while_it_is_searched.py`.

**The cause.** A read renewed its pin once, as it began. So even one that succeeded left its client less than the keep-alive.

**The fix.** The pin is [kept open](t-a-request-by-a-query-lost-its-own-pin.md) while the read runs. One that has taken over a second renews it again as it ends, in the background. For a quicker one, the grace of the first renewal does that.

**The tests.** `a_pin_outlasts_a_read_that_takes_longer_than_its_keep_alive` and `a_keep_alive_counts_from_the_end_of_a_read` fail without it.

**What it cost.** Some more entries in the coordinator's log for a slow read. No read waits for them.

## Attacked

After a slow search that succeeded, the whole keep-alive was left.

A tester of this fix found two uses from whose end the keep-alive did not count (`keep_alive_not_from_the_end.py`).

- A search that times out is dropped before it can renew. A pin in use is now renewed every 400 ms, which the coordinator's grace covers (`a_keep_alive_counts_from_the_end_of_a_read_that_is_given_up`).
  A slow search or a request by a query thus costs the leader as much as a pin in steady use.
- An `_msearch` renewed for the keep-alive of the opening only before its searches. It now does so afterwards too, unless it fails. Only the script tests that.
