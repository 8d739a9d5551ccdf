# Keeping freed pages, and the frozen node that missed its limit

> **In short.** A node keeps the memory that it has freed, up to half of its budget, so that its heap stays in huge pages. A frozen node's searches are
> spread over both of its peers.
>
> **Since then.** It also [gives pages back](../storage/fewer-bytes.md#the-heap) after a load, and when the machine is nearly full.

**The problem.** At 80% of the sustained rate, a run with a frozen node had a search p99 of 72 ms, where 50 are allowed. Its plot
showed three bursts of about 0.4 s, in which the *median* search took up to 80 ms. The largest began before the freeze.

## Looking for it

All figures are from twelve nodes with 10 million listings, on a machine that other work kept full. The nodes had priority.

Fifteen freezes of about 3 s, at 13,000 to 17,000 searches a second, were looked at in steps of 100 ms, with each node's CPU.
**None had such a burst.** In its first 0.7 s a freeze hardly added to the searches that took over 50 ms. So the bursts were probably not
the freeze's, and their cause is still not proven. The search turned up two other things, either of which may have had a part.

**One node took all of the frozen one's searches.** Each zone fell back on the next, so that the hedges of three zones would
not all land on one. But a single replica's whole load then did: that node went from 1.3 cores to between 2 and 3, with three
threads. Now each step that cannot go to its own zone goes to either of the others at random. Feeds and fetches, which are
small, fall back as before.

**Two thirds of the heap were not in huge pages**, though the allocator asks for them everywhere. Every half minute it gave back
whatever happened to be free, in pieces of 64 KB, and each piece broke up a huge page for good. It did so on whichever thread
was serving a request, and the node then took page faults to get the same memory back.

## The options

The three zones do the same work, so each ran another option in one cluster, at the same time. The figures are for a zone's four nodes,
at 12,000 searches a second for 25 s, about seven minutes after their start. There were two such runs.

| | Cores | Page faults a second | Search p99, ms | Heap, GB | In huge pages |
| --- | --- | --- | --- | --- | --- |
| Given back every 30 s, as before | 4.70, 4.43 | 2,594, 2,058 | 41, 34 | 4.3, 4.6 | 57%, 54% |
| The same, but only in pieces of 2 MiB | 4.79, 4.43 | 2,980, 1,551 | 41, 33 | 4.6, 4.3 | 53%, 49% |
| **Kept**, up to half of the node's budget | 4.55, 4.23 | 7, 15 | 29, 33 | 6.8, 6.9 | 100% |

Keeping saves 3 to 5% of the CPU. In the first two minutes, while the others still had 80 to 90% in huge pages, it saved nothing.
**The price is memory:** a node stays at the largest size that it has needed, which here was 20 to 55% more. After a load it was far
worse, 10.5 to 11.3 GB a zone. But it takes several givings back to break most huge pages up: after the first, over 90% were whole. So a
node does give back once, on a thread of its own, when it has stopped growing at over 1.5 times its usual size.
Past half of its budget it gives pages back as it always did. Nodes that are started without huge pages, 32 or more to a
machine, keep the half minute.

## The outcome

`07f9b1e` and `44582ab` ran side by side, each with twelve nodes, 10 million listings and 9,000 searches a second. The newer also has
[cheaper facets](../search/facets.md), [journeys](../search/who-runs-the-probes.md) and [a shorter pause](../scale/where-a-search-waits.md). There were four runs of 20 s, of which the first found it
just restarted, and shared the machine with a compiler.

| | Cores | Search p99, ms | p99.9 |
| --- | --- | --- | --- |
| Before | 13.1, 11.6, 11.6, 12.3 | 144, 28, 27, 31 | 240, 71, 73, 75 |
| After | 12.3, 10.6, 10.8, 11.1 | 95, 21, 20, 22 | 156, 33, 32, 36 |

The run with a frozen node [then passed](../../results/benchmarks.md#a-frozen-node-and-a-killed-one), with a p99 of 21 ms at a higher rate. But **the price was higher than these short runs
had shown.** After thirty minutes the heap was 984 bytes for each listing and replica, against 598: giving back once after the load did not keep it down. Whether
3 to 5% of the CPU is worth that is doubtful. Giving back every half minute as before, but on the thread of its own, was not tried.

## Wrong guesses

- **That the allocator's option for whole huge pages would do.** It picks ranges of 2 MiB, but if part of one has been taken again
  meanwhile, it gives back the rest piece by piece.
- **That the giving back was itself the burst.** By a profile it took about 20 ms of a node's time in each half minute, and not 400.
- **That AVX2 would matter**, for the [second time](reads-in-waves.md). Side by side in the same way it took 4.98, 4.96 and 4.70 cores, against
  4.94, 4.74 and 4.67.
