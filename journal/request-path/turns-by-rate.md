# How many reads a gateway has under way

> **In short.** As many as it finishes in 40 ms, at least 96, and beyond those at most one for each 8 MB of its memory.

**The problem.** A gateway had 96 turns, and a read keeps its turn across the network. With replies delayed by 4 ms, one gateway of `b2e1ba4` answered 7,200 of 9,000 searches a second,
at a median of 656 ms, with idle cores. With 1,024 turns it answered all at 25 ms, for 11% less CPU.

| Option | |
| --- | --- |
| 1,024 turns | It gave the figures above. But twelve gateways could then put 12,000 searches into the replicas' lines after a stall. A replica refuses once its line has stood above 40 ms for half a second, whereas a gateway lets a backlog drain. |
| Giving the turn back while a call travels | Planning never waits, so this bounds nothing. |
| A limit by the gradient of latency | It needs a baseline, and searches differ a hundredfold in cost. |
| **Turns for 40 ms of the present rate** | The turns grow for as long as reads take less than that, and fall back to 96 when they are slow. |

Only the first and the last were built. The gain of the last was not timed on a real cluster. At 9,000 reads a second it gives 360 turns, where about 120 are needed.
The simulator's overload stories pass as they were.
