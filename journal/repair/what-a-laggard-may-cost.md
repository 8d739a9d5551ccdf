# What a laggard may cost the others

> **In short.** A replica that catches up asks one peer at a time, and gives up no call whose peer is still sending. Its peers drop the log that they keep for it before their disks run short.

## It jammed its own link

**The problem.** Over 100 Mbit/s with a round trip of 30 ms, a node that had missed 42 MB was sent 1,745 MB, and never caught up. It asked the second peer 10 ms after the first, and so always both. It gave a call up if the peer was
under suspicion at the instant that it looked, which any search could cause. Abandoned replies were still sent, ahead of those to the new calls.

**The cure** is in `replica/context.rs`. Silence now means that no bytes at all have come from the peer. The second peer is asked only while the first is sending nothing, and never while it still owes an abandoned reply.
A replica that is far behind, and for which a peer's log was quicker than upstream, stays with the logs and does not race the two again.
The same script then caught up in 7 s, in which the network carried 60 MB, the edits and searches of that time included. The parts were not measured apart.

Never to ask a second peer would have been simpler. But a peer whose disk hangs answers pings for ever.

## It filled its peers' disks

**The problem.** A node with a fiftieth of its time kept reading its peers' logs, so they kept ten minutes of log for it, came down to their reserve, and refused all writes. Had it died, nothing would have happened.

**The cure** is in `replica/keeper/space.rs`. Once less is free than the reserve and its slack again, the logs before the checkpoints may take only an eighth of that slack. On disks of 600 MB, the logs then
stayed near 200 MB for three minutes, and writes were never blocked.

Dropping every spare byte on a tight disk would be wrong: a copy needs the log from its checkpoint on, so no replica could be moved off a full node. While writes are refused the logs hardly grow, and stay within the allowance.
The price is that on a tight disk under heavy writes a copy may have to be repeated. It keeps the files that it has.
