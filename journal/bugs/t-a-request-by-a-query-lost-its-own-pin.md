# T: A request by a query lost its own point in time

**How it showed.** Found by a tester of the core. With no fault, a `_reindex` whose first page took over a minute to write ended with a 504, half done, and did so each time:
`testing/reproducers/by-query/by_query_loses_its_own_pin.py`.

**The cause.** Its pin lasts 60 s, and only the reading of a page renewed it. [Searches](t-a-point-in-time-expired-while-it-was-searched.md) had the same fault.

**The fix.** `Gateway::keep_open` renews a pin four times in each keep-alive. It runs beside each read under a pin, and beside each step of a request by a query. It needs no turn, so an overload cannot refuse it.

**The tests.** `a_pin_outlasts_a_read_that_takes_longer_than_its_keep_alive` fails without it, and so does the script, which takes three minutes. `a_pin_that_is_kept_open_lasts_without_any_read` is for what a request by a query relies on.

**What it cost.** A timer for each read under a pin.

## Attacked

Keyed requests by a query kept their pins through kills, pauses and a gateway's stall of 40 s. A page that takes over a minute to write was not tried again.
