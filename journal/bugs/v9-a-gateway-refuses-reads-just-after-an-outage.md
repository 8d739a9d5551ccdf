# A gateway refused reads for a moment after an outage

The simulation found this in the last check of version 9, with seed 940285. Two members lost power, and there was no majority for eight seconds, while connections were also being reset.
One of them served again, and a read that came just afterwards got a 503 at once. The gateway answered reads again 64 ms later. On `974fdc86` that seed passes, but the code at fault is the same there.

## The cause

Once a round for the watermark had been fruitless for three seconds, `Watermarks::fresh_or_stale` refused every new read without waiting, until a round succeeded. So the read was judged by attempts from before it came.

## The fix

Version 9 left this open. Now such a read waits for four ticks of its own, which is 300 to 400 ms. A round asks every member again within 200 ms, and a failed connection is tried again within 100 ms.
Each refusal on the minority side takes that much longer. That is a tenth of what refusals take at the start of an outage.

A read with `min_epoch` is still answered stale at once, though the majority may be back. That answer is marked, and to hold each for 300 ms would slow all reads of a zone that is cut off.

The test is `a_gateway_refuses_no_read_once_a_majority_is_back`. It no longer replays the seed, which any change can make miss the bug, and fails on `b6cd905b` at its first try.
