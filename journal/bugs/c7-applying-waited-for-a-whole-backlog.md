# C7: applying waited for a whole backlog of flushes

## How it showed

Seeds 3000000550, 3700000227, 3700000419 and 3700001055 of de33e19 each had a write that was not served in 5 s, with one zone out of action.

## The cause

When the horizon jumps, or a new partition has caught up, every replica has a backlog of flushes at once. `Store::room` then waited until it was gone.

To see which seeds that explains, de33e19 was run with the wait logged, and again with it switched off from just before the failing call, so that all until then stayed the same.

| Seed | Waits around the call | Without the wait |
| --- | --- | --- |
| 3000000550 | Seconds, for up to 133 flushes | Passes |
| 3700000227 | Seconds, for up to 144 | Passes |
| 3700001055 | Seconds, for up to 101 | Passes |
| 3700000419 | None of a second | Fails |

The last is C5. Its leader had 224 ms added to its link, stayed in office, and sealed six epochs in 1.35 s. Its test is `a_leader_that_is_slow_but_never_silent_is_replaced`.

## The fix

Each flush makes room for half as many bytes as it wrote. So applying goes on between flushes, and the backlog still shrinks under any load.

## The test

`after_a_jump_of_the_horizon_no_epoch_waits_for_the_whole_backlog`, in which one epoch waited for 60 flushes before.

## What it cost

A backlog takes up to twice as long to go while writes press, and holds its memory for that long.

## Attacked

The four seeds pass on `a14b2f4`, and so do 3700000200 to 3700000239. On real processes, no write took 0.1 s after [the restarts of C14](c14-released-slices-refused-writes-after-a-start.md#attacked). Nothing was found.
