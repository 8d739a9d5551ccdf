# R8: A group's move blocked the rebuild that it needed

An independent test of recovery had b2 down and c2 dead, added c3, and then removed c2. The removal never ended, and writes stayed down until b2 returned.

## The cause

A node takes one replica at a time. To even the load out, c3 was given half of the partitions, and then a group. The group could not catch up before the other partitions had a second replica, and their moves waited for the group's.

## The fix

From cluster version 9, a partition that must leave its node has the moves of groups called off that stand in its way (`make_way` in `coordinator/roster/moves.rs`). Nothing relies on a copy before its hand-over.
Moves are planned by the replicated state, so earlier versions must keep their plan.

Letting the group take over without the last sealed epochs would have needed no version, but would have changed what the safety of a hand-over rests on.

The test is `a_groups_move_gives_way_to_the_rebuild_of_partitions_that_it_waits_for`. The cost is that a group's copy may be begun twice.
