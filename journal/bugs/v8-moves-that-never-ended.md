# Moves of replicas that never ended

An independent test of recovery once saw a move that was not handed over under a load, and read that unfit nodes could be chosen for one. The simulation showed all of that, and one more.

| How it showed | The cause | The fix | The test |
| --- | --- | --- | --- |
| A removal waited for a dead node, though another was free. | A node takes replicas until it is lost. | The leader calls each move's new node. After 30 s without an answer, it records that this one takes no replica, if another can. | `a_removal_does_not_wait_for_a_dead_node_if_another_can_take_the_replica` |
| A replica was handed to a node that nobody could call. | Copying and checking in need only its own calls. | The same, and the leader grants a hand-over only to a node that answers. | `a_replica_is_not_handed_to_a_node_that_cannot_be_called` |
| A move waited for ever for a node whose disk failed. | It kept checking in, and so was never lost. | Such a node says that it takes no replica. | `nor_for_one_whose_disk_fails` |
| A replica was never handed over under a load. | It had to hold all that was sealed 200 ms before, which no replica did. | It is enough to be where the watermark was. | `a_replica_is_handed_over_while_a_load_keeps_every_replica_behind` |
| Over a slow link, a replica never applied its first epoch. | It gave up on each peer after 300 ms, which was less than the round trip. | Each peer that it gives up on has it wait longer for the next, up to 3 s. | `a_replica_catches_up_over_slow_links` |

None of this needs a new cluster version, since the record is the one for a disk without room, which the node's own next report undoes.

It costs the leader a connection every five seconds for each copy under way. A new node that is down for over 30 s loses what it had copied, if another can take the replica.
