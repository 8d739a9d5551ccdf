# C3: an old roster said that the disks were full

## How it showed

After every node had restarted, five writes got a 429 for disks that had been freed 20 s earlier. They could not have been applied yet, but the reason was false.

## The cause

A member that replays its log hands out the rosters of long ago, and a gateway believed whichever was the newest that it had seen.

## The fix

A gateway says that disks are full only from a roster that is known to be current. With any other it still refuses the write, but with a 503, since no member that has caught up is in reach.

## The test

`a_member_that_is_catching_up_is_not_believed_that_the_disks_are_full`, in `testing/sim/tests/full_disks.rs`, failed first, with one of its twelve seeds.

## What it cost

Nothing. The status can still show the old block for that moment.
