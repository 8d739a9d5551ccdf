# A gateway refused reads for a moment after a member was back

The simulation found this with seed 5 of `every_promise_holds_with_relays_under_random_faults`, which is its test. A gateway reached one sound member, and one that was recovering. Once that served, the gateway still gave 503s.

## The cause

A member holds a call for the watermark until it can answer. But since [tenures](../repair/one-process-for-a-seat.md), one that lacked only its tenure turned the call down at once, and a gateway without a majority asks again only every 200 ms.

## The fix

The call waits for the tenure too. That costs each call one more look at the tenures.
