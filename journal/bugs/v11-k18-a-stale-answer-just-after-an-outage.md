# A read was answered as stale just after an outage

[An earlier fix](v9-a-gateway-refuses-reads-just-after-an-outage.md) knew of this, and left it. A gateway that had been cut off for a second answered each read with `min_epoch` as stale at once, though the majority might be back.

## The cause

The read was judged by attempts from before it came.

## The fix

Like a read without `min_epoch`, it now waits for four ticks of its own, in which every member is asked again. One with a `timeout` of under 800 ms waits for half of that, and at least for one tick.
It does not count towards the backlog meanwhile, or the waiting reads would pass for an overload.

The test is `a_gateway_answers_no_read_as_stale_once_a_majority_is_back`.

## What it costs

On the minority side, a stale answer takes 300 to 400 ms where it took none, and the last ones come that much before the five seconds are over.
