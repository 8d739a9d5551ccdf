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

## A wrong guess: that turns also guard the gateway's cores

Once a node's calls to itself ran in their caller, and the slow mode was off, a search on three nodes never waited. So it always found a turn free, and a slot, and a whole wave stood in the runtime's queue ahead of the epochs.
Now the reads of a wave that is 2 ms old line up, and two for each worker start at a time (`admission/starts.rs`).

Three nodes and their load shared four cores of a busy machine. They were sent 14,000 searches a second, over twice what they could do, and 1,000 edits. Each cell has two runs of 6 or 7 s.

| | Edits' p50, ms | Edits' p99 | Searches answered a second |
| --- | --- | --- | --- |
| Before own calls | 61, 44 | 148, 341 | 3,900; 3,500 |
| With them | 278, 423 | 922, 902 | 5,200; 6,300 |
| And with the line | 69, 47 | 146, 129 | 2,600; 3,900 |

The last row is of a slightly later build, and ran when the machine was busier. Between its two runs, the build without the line answered 1,800 a second, with edits at 470 ms. So what the line costs in an overload is not known.
At 3,500 a second, side by side, nodes with it took 495, 473 and 526 µs a search, and those without 492, 513 and 494.
