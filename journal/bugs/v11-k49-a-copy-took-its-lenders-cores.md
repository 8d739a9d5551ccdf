# K49: A copy took its lender's cores and link

**Found by** [a run at 400 million listings](../../results/cluster-sizes.md#half-an-hour-at-400-million-listings-through-every-fault), in which 2.1% of the searches failed beside a machine that was being rebuilt. An independent test of overloads then saw a node take both of its groups from one lender, whose link it filled.

**The cause.** A repair went as fast as the link allowed, from a lender that was already carrying half as many searches again. And every replica of a zone ranked the two other zones alike.

**The fix** is in `replica/keeper/pace.rs`. Every 20 ms the borrower sends a probe, which takes the lane of searches and waits in the lender's line of steps. So one figure shows both a full link and busy cores, and it needs no new message.
While probes take 5 ms longer than the quickest, the copy slows down, to 40 MB a second or half of a slower link. It begins at that pace, and is at full speed after four timely probes.

It gives way only while it is on course to be done in eight minutes. A slower copy would leave the set without a spare replica for too long, and could outlast the room for the lender's log (K42).

A node takes each copy from the peer that is lending it least, and neighbouring nodes begin with different zones. One copy cannot come from both, since replicas merge at different times and so have different files.

**The tests** are `a_copy_slows_down_while_searches_wait_at_its_lender` and `a_nodes_copies_come_from_both_peers`. Work takes no time in a simulation, so they show the pace and not what it saves.

**What failed.** At first a copy began at full speed. It had then fetched 65 MB before two probes had got through a busy lender's line.

**What it costs.** From a lender that stays busy, 16 GB take seven minutes, where they took three.
