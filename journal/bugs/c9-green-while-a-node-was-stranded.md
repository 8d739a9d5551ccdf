# C9: health was green while a node was stranded, and while no write was taken

**How it showed.** A data node that could be called, but could call nobody, said `serving` hundreds of epochs behind the watermark. With two
such nodes no write was taken, and health was still green (`testing/reproducers/consensus/stranded_node_is_green.py`).

**The cause.** A node compares itself with the newest epoch that it has heard of, and the gateway took its word. Nothing looked at the watermark's age.
A member of the coordinator that had lost its peers said `serving` too.

**The fix.** The gateway shows a node as catching up if it is behind the horizon. Once the watermark has stood for 5 s, it does so for every node
that lacks a sealed epoch, and the cluster is not `available`. A member is catching up once it has had no leader for 3 s, and one that has answered nothing for 4 s is none.

**The tests.** `a_replica_that_can_call_nobody_does_not_serve_and_two_leave_no_majority` and `a_member_that_cannot_reach_its_peers_does_not_serve`.

**What it cost.** A status takes one more call to the members if some node is behind the watermark. It takes about 7 s until a stranded node shows. No format or message has changed.

## Attacked

**Found: green with a member whose disk hung.** It heard its peers and applied what they committed, so it seemed well, but taking either of them down would have stopped all writes.
A member is now catching up once a write has waited 4 s for its disk. The test is `a_member_whose_disk_hangs_does_not_serve`, which failed first.

No false alarm showed in 100 simulated seconds each of repartitioning, regrouping and removing a node, with a pin open.
