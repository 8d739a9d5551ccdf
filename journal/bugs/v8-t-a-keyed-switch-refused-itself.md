# T: The keyed retry of a switch collided with its first copy

An independent check of a record of clients' requests found two copies of one switch that both got "already exists" after a stall.

## The cause

Both found the destination missing and created it. The loser's error was kept as the answer to their key.

## The fix

The loser looks again, and takes an index that is newer than its key for its own.

The test is `two_copies_of_a_keyed_switch_that_arrive_together_both_succeed`. The fix costs nothing.
