# A gateway refuses reads for a moment after an outage (open)

The simulation found this in the last check of version 9, with seed 940285. Two members lost power, and there was no majority for eight seconds, while connections were also being reset.
One of them served again, and a read that came just afterwards got a 503 at once. The gateway answered reads again 64 ms later. On `974fdc86` that seed passes, but the code at fault is the same there.

## The cause

Once a round for the watermark has been fruitless for three seconds, `Watermarks::fresh_or_stale` refuses every new read without waiting, until a round succeeds. So the read is judged by attempts from before it came.

## Why it is open

No fix was tried. The likely one has such a read wait for three ticks of its own, at the cost of 300 ms for each refusal on the minority side.
That changes the timing of every cut, and there was no time to run the fault tests again.

The test is `a_gateway_refuses_no_read_once_a_majority_is_back`, which is expected to fail.
