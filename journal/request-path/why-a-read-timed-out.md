# Telling why a read timed out

> **In short.** A read that has used two thirds of its `timeout` has the gateway check the health of every replica set. It ends in a 503 if a set is out of reach or it mostly
> waited for its epoch, and otherwise in a 429.

**The problem.** Every read that ran out of time got a 503 that blamed a replica set. OpenSearch's clients send a request up to four times after a 503, and mark each gateway dead. So one costly
search did four times its work, and took sound gateways out of the client's pool.

The gateway cannot see the difference. A pass that is working and a pass that waits for a dead group to answer its probe are both a call without a reply, to a node that answers pings.

| Option | Why not |
| --- | --- |
| A 429 whenever the coordinator is in reach | A dead replica set would be called a costly search. |
| Look at the nodes that the read is waiting for | It misses a probed group, and replicas that answer pings but lack the epoch. |
| Have each step say, just before its deadline, what it was doing | A new message, so nothing would change during an upgrade. And the reply races the deadline just when cores are short. |
| **Send an empty request to every replica of every set** (chosen) | Three small calls for each set, at most ten times a second for a gateway, and only while reads are overdue. |

Only the last was built. Its requests are an empty `Fetch` and an empty step, which nodes of version 7 answer too. A replica counts as out of reach if it refuses the request as behind, cannot be
connected to, or misses a ping. One that is merely busy counts as in reach. A read that ends in time pays for three uncontended locks and four looks at the clock, and sends nothing more.

The read also keeps how long it waited for its epoch, for its turn, and for its own work, and the longest decides. So one that got its `min_epoch` at the last moment is not called costly.

**What it gets wrong.**

- The check is of all sets. A costly count gets a 503 while a partition that it does not need is wholly down. [That has since been mended](../bugs/v8-r24-a-count-blamed-a-set-that-it-did-not-need.md).
- A replica used to count as silent while any ping to it was on its way, so one in six seeds of `too_much_work_is_the_reads_own_fault…` got a 503. It now counts as in reach if anything came from it during the round.
- It is made from the gateway. If two groups cannot reach each other in any zone, while the gateway reaches both, the search gets a 429.
- With a `timeout` of some tens of milliseconds, a frozen set may not be found out in time.

**The tests.** `testing/sim/tests/timeouts.rs` has dead, frozen and muted sets, and slow steps beside a dead zone. Costly searches on real processes are in `api/multiplying.rs`.
