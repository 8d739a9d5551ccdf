# T: `nodes remove` said "done" while the nodes still held replicas

**How it showed.** Found by a tester of the operator's tools, with `testing/reproducers/operations/remove_is_done_early.py`. A gateway was paused, nodes were added, and it woke while they were being removed again.
The command printed "done" while they held all three copies of a partition. An operator who then discarded their disks would have lost acknowledged writes.

**The cause.** A gateway took its roster before it asked the coordinator's members, though it is their answers that bring a newer one. So its first status had a live leader beside old nodes and moves.
The command took a node that was not listed for one that had gone. The same status could fool `nodes wait`, `cluster restart` and a wait for green.

**The fix.** The status is made of the roster that the members' answers leave, and nodes that are new in that are asked too. A gateway may also hear only from a leader that has yet to learn that it is deposed.
So the answer to an order and the status both have a `roster_version`, and `nodes remove` believes no status that is older than its order.

**The tests.** `the_first_status_of_a_gateway_that_was_cut_off_has_the_nodes_that_joined_meanwhile` and `a_removal_is_not_done_by_a_status_that_is_older_than_its_order` failed without the fix. The script holds.

**What it cost.** A status that learns of new nodes waits up to 0.3 s more for them. A gateway of `de33e19` still gives the old status, and no version.

## Attacked

Only read, apart from a few plain removals. No way to an early "done" through upgraded gateways was seen.
