# R15: A replica that had caught up refused writes

An independent test of recovery paused b1 for 25 s under light writes, waited until all nodes served, and killed c1. Writes then stopped for 3 s, and some got a 429.

## The cause

A partition charged its write throttle for every epoch as it applied it. So 25 s of writes were charged within a moment, which put the throttle into its greatest debt.

## The fix

Epochs that a replica applies while it is far behind are not charged, like those that it replays at a start. The two peers that carried the watermark have held them to the same rate.

The test is `a_replica_that_has_just_caught_up_takes_writes_at_once`. The fix costs nothing.
