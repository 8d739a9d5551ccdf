# Fewer wake-ups

> **In short.** A task writes its own calls when it next waits, and nothing on a search's path wakes its own task any more. On small machines with idle cores that took a search's path
> from 1,282 µs to 1,075. What is left is spread over cold code, at three to four times its floor. **The aim of half the CPU at 400 million listings is far off:** there the passes are most of it.

**The problem.** At 400 million listings a search took the nodes 3.1 ms, and a study gave a third of a gateway's share to waking and switching threads.

**The method.** 27 nodes had the roles of a large cluster, with five partitions and four groups, each behind [the rig's tunnel](../../bench/rig/README.md). Three gateways took 700 searches a second each, which is
the peak's rate, of 100,000 listings and without edits. So the steps were cheap, and the figures are of the path. [A trial build](trials-of-wake-ups.patch) switched the variants every 1.5 s. The referee's verdict was `ok` in every run.

## Who woke whom

A gateway's node made 4.4 waits for its sockets for each search, and woke another of its workers 2.7 times. The callers of those 2.7 were sampled, after the first of the changes below.

| The runtime woke a worker because | For each search |
| --- | --: |
| A worker that had been woken found a task, and so woke the next | 1.5 |
| A connection's task had woken itself, as hyper does when it hands over a body | 0.7 |
| Several sockets or timers were ready at once | 0.6 |

tokio keeps one task that has just been woken for the same thread. A second, or a task that wakes itself, counts as a surplus. So every call to two peers, every `FuturesUnordered` and every request with a body roused two threads.

## The changes

These are the workers' µs for a search on 32 quiet cores: the median of four slots, and their range.

| | All nodes | The tunnels | Packets |
| --- | --: | --: | --: |
| **All changes** | **1,075** (1,070 to 1,241) | 680 | 10.2 |
| None | 1,282 (1,132 to 1,378) | 741 | 11.3 |

The next table has each change taken out by itself. Its first row also asks only two members, which was not kept.

| | All nodes | The tunnels | Packets |
| --- | --: | --: | --: |
| All changes, and two members | 1,075 (1,053 to 1,099) | 659 | 9.7 |
| Without a task's writing its own calls (`platform/rpc/sending.rs`) | 1,216 (1,096 to 1,410) | 707 | 10.5 |
| Without absorbing self-wakes (`http/self_wakes.rs`, `platform/side_by_side.rs`) | 1,162 (1,112 to 1,349) | 679 | 10.2 |

The ranges overlap. On four crowded cores, where no core is ever idle, the first row of the second table gave 936 against 1,008, and 10.9 turns on a core against 12.8.
Two smaller changes showed no gain of their own: a round wakes the reads that are under way only if the epoch has risen, and a call to a member becomes a task only if it outlives its round.

**On a full machine, writing at once lost 2.5% of the CPU** (error 1.0), since frames no longer gathered while a connection's task waited its turn. Holding them for up to 0.4 ms while the worker had other tasks gained nothing.
So a worker with a queue now wakes the connection's task as before. That last rule was not measured by itself.

**A later round of the watermark now serves the reads of an earlier one** that is stuck. Rounds had been published in their order.

## Two stories that failed on the way

- **A step on the gateway's own node was never sent to a second replica for being late,** since it had no way to say that it was only dear. That set the p99.9 of the simulation's `tail` stories, one of which came out at 61 ms against its limit of 60.
  Own calls now carry the assurance too. Beside a frozen term node, three seeds' p99.9 went from 56, 51 and 78 ms to 30, 30 and 33. What those copies cost real nodes was not measured by itself.
- **A read that timed out on slow steps blamed its group for being out of reach.** By reading, another call had just suspected both live replicas, and their pongs were on their way. The check of health now counts any bytes that it has heard meanwhile.

## What lost

| Idea | Outcome |
| --- | --- |
| Overlapping rounds ask two members, and leave out the one that has owed an answer longest | 5% fewer packets, and the members' nodes took 8% less. But beside stalls the median was 2.2% longer (error 0.5), and a member with a slow network cost reads 2.5 ms in the simulator. |
| Rounds 8 ms apart, not 4 | 5% fewer packets for 0.8 ms at the median. It needs a longer notice, which edits cannot afford. |
| Waves 6 ms apart, not 3 | No CPU saved on a full machine (-0.1%, error 1.0) |
| A cache of fetched versions at each gateway | Not built. The referee's mix was replayed in a model: with 36 gateways and a memory of 200 s, 12% of the searches repeat one that their gateway has seen, and 1% of those with a topic's tag. |
| A replica remembers a pass, and next time scans only newer versions | Not built. 20 to 25% of a zone's searches repeat within 2 to 7 minutes, but mostly the cheap ones. Weighed by their work that is about a seventh of the passes. Traffic that repeats whole searches would gain more from both. |

## The roofline

This is a search without its steps' work, on the four crowded cores, by sampled stacks. The floors are reckoned: one write, wait and read for each packet at what those cost there, and the rest with warm caches.

| µs | Measured | Floor |
| --- | --: | --: |
| Sockets, waiting and waking, at all nodes | 220 | 160, for 10 packets |
| The gateway's HTTP, JSON, planning and routing | 410 | 30 |
| The partitions' reading, decompressing and filtering | 45 | 10 |
| Handling steps and rounds, less their work | 95 | 20 |

No function of the gateway has 0.5% of that. Presumably it runs much code once, with caches that other work has emptied meanwhile, but the machines have no counters to show that. Fewer and busier gateways, and a build with a fresh profile, are what is left to try.

## At 400 million listings

`referee profiles` sent 2,503 searches beside the peak, on `c619ccb6` and hosts that took an eighth of the cores. Their steps ran for 3.4 ms each, stolen time included.

| Searches | Their share | Of the steps' work | Took more than two round trips, of all searches |
| --- | --: | --: | --: |
| With a topic's tag | 10.6% | 31% | 8.6% |
| Others with a facet | 9.3% | 27% | 1.5% |
| The rest | 80% | 42% | 1.9% |

- **A dozen searches were a third of the work.** Eleven of them scanned lists of 6 to 88 million postings, for a facet or beside a tag. The dearest two drove a word of 46 million beside a topic's tag.
  There the tag's list should lead, and the word's be galloped through. So the next gain is in the plan for very long lists, and not in the path.
- **Tags keep the share of two round trips under 91.4%.** Most of the other 3.4% are passes that were cut into ranges. Up to three ranges stay on their node, and those were counted as a round trip though they take none.
  The count is mended, and no search is quicker for it. The new share has not been measured.
- **The members sat on term machines,** which were full of steps, while the document machines were 45% idle. A search waited 7.9 ms for its round, and a slow one 25. Sealing an epoch took 26 ms, against 12 without searches.
  A large cluster's members now go to document machines, and every term machine is a gateway. That layout has not run at this size.
