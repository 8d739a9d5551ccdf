# R14: One short disk stopped a repartitioning in silence

An independent test of recovery left one node 8 MB during a repartitioning. That stood still, while the status said that documents were being sent, and no log said otherwise.

## The cause

The transfer waits for any node that gets new partitions and is short of space, and it logged that only for debugging.

## The fix

The one function that decides the wait now gives its reason. The status has it as `partitions.obstacle`, `epochal status` prints it, and the gateway logs a warning. The wait itself stays, since going on would fill that disk and cost a replica.

The test is `a_repartitioning_names_the_one_disk_that_it_waits_for`. The fix costs nothing.
