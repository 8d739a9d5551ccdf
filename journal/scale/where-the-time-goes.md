# Where the time goes at 400 million

> **In short.** Term machines are short of CPU, chiefly for counting, and edits wait between the phases of their epoch. The last replicas are those whose hosts are busiest.

## The questions

One machine holds a fortieth of the data, and its nodes share one kernel, one disk and no network. So it cannot answer these. The smallest cluster that holds the data has 255 cores.

1. What do the machines do at the peak, what do they wait for, and how far is that from the hardware's limit?
2. Which phase of an epoch makes edits miss their limit, and which replicas are waited for?
3. Runs and slabs have not run above 10 million listings. Do they keep merges and major faults out of the tail, also after a pin is closed?
4. Where is the cluster's capacity, and what gives way first?

## The table

This is `c619ccb6` in its release build, on 54 machines with 255 cores, at 25,000 searches and 60,000 edits a second. The span is 270 s in which a pin held the large merges back, which is the run's best.
The hosts took 32 cores away, and up to three of one machine's five. [The results](../../results/cluster-sizes.md#the-peak-at-400-million-listings-with-runs-and-slabs) have the commands and the other minutes.

| | Measured | The limit | How the limit is counted |
| --- | --- | --- | --- |
| **The whole** | | | |
| A search: typical, slowest 1% | 39, 310 ms | 6 ms | Three round trips in a row, at this network's best of 2 ms: the client's, a step and the fetch. On that day, calls that did no work along the same path had a p99 of 117 ms. |
| An edit: typical, slowest 1% | 340 ms in the whole run, 700 | 16 ms | Twelve crossings of 1 ms, and four syncs of 1 ms |
| Cores in the nodes | 110 | 11, and the passes | 9 for the searches' calls and JSON, and 13 µs an edit on each of three replicas, both by reckoning. No limit is known for the passes, which by subtraction take about 60. |
| Sent | 1,135 MB/s | 360 MB/s | 2.7 KB for an edit, and a page of some 4 KB that crosses the network twice |
| **A search's phases** | **Mean of all, ms** | **Of the 24% over 50 ms** | **What it waits for** |
| The watermark | 6.9 | 22.9 | The members, whose machines are full of steps |
| The gateway's queue and its work | 2.1 | 7.9 | A core |
| A step's way there and back, and retries | 11.9 | 24.7 | The tunnel, and a worker to read the socket |
| The replica's queue | 8.9 | 26.9 | A core |
| Working | 1.2 | 2.2 | |
| Probes | 2.2 | 6.0 | A third round trip, in 11.6% of the searches |
| The fetch | 11.8 | 19.4 | The slowest of five partitions |
| **An epoch's phases,** in ms after its proposal | **Half, 90% and all of the replicas** | **The same in the slowest 1% of epochs** | **When every set has a majority: typical, slowest 1%** |
| Sealed | | | 25, 74 |
| Partitions begin | 35, 50, 72 | 98, 144, 265 | 41, 109 |
| Partitions have logged | 37, 55, 75 | 102, 150, 286 | 44, 115 |
| Partitions have applied | 62, 88, 116 | 137, 184, 325 | 73, 160 |
| Groups begin | 104, 143, 238 | 211, 261, 1,030 | 133, 246 |
| Groups have logged | 110, 152, 277 | 215, 273, 1,091 | 143, 264 |
| Groups have applied | 114, 156, 268 | 223, 307, 1,032 | 147, 273 |
| Visible | | | 175, 322. Before that, a batch takes 99 and 266 to be sealed. |
| **The cores' time,** % | **36 term machines with gateways** | **15 document machines** | |
| Computing | 42.5 | 18.5 | The node's own code |
| Sending | 22.4 | 26.3 | Its system calls, the interrupts and the network's tunnel. The first include some work on files. |
| On disk | 0.2 | 1.0 | Idle, with a thread that waits for the disk |
| Waiting for the host | 12.3 | 10.8 | Stolen |
| Waiting for others | 22.6 | 43.5 | Idle |
| Workers that run, and that wait for a core | 77, 54 | 6, 6 | Means, over all of those machines |
| **Why the last were last,** % of epochs | **The last group** | **The last partition** | **The partition that was waited for** |
| It began late | 90 | 63 | 32 |
| It applied more slowly than the others | 7 | 36 | 64 |
| Its sync | 2 | 0 | 3 |
| It had more work | 0 | 0 | 1 |

The epochs are a sample of 250, so their slowest 1% is rough. The cores' time is of the whole span, since a stream of requests has no moment at which 90% of the machines are done.
Three machines were the last group in 80% of the epochs. Their hosts took 1.9 to 3.1 of their five cores, so **the long tail is of slower machines, and never of more work.** An epoch does not wait for it, since it needs only majorities.

## The answers

1. **Term machines are busy, so a search must cost less.** It takes the workers 3.1 ms, of which 1.2 are on its critical path. Everything else in a slow search is a wait for a core somewhere.
   In a sample of 2,503 profiles, the dearest tenth did 71% of the work, and the tenth that have a facet did 41%. Counting leads the profile.
2. **Edits mostly wait, so their coordination must change.** Only about 37 ms of an edit are work. The largest waits are 60 ms between partitions and groups, 99 ms to be sealed, and 28 for the reports.
   The longest piece of work is one niced thread, which takes 27 ms for a partition's 600 edits on a machine that is half idle.
3. **They end the shock, but not the tail.** Closing the pin had no burst of refusals, where it had 720,000, and major faults were 5,200 a second for half a minute and then mostly under 1,000, over all nodes.
   But the merges took 16 cores and wrote 2 to 2.9 GB a second for all of the remaining nine minutes, and the searches' p99 rose from 300 to 400 ms. Each commit also rewrote a manifest of 45 MB.
4. **Not found.** The floor alone was twice the limit, and 6,000 searches a second missed it too, in the load's merges. What gives way first is the term machines' CPU: with a zone cut off, 16% of the other zones' searches were refused.

The hosts took 28 cores on average, where they had taken 6 in [the last run](the-peak-with-two-round-trips.md). So the latencies of the two runs say nothing about the code. The CPU can be compared, and had not changed.

## A hard case: a slow gateway refuses most edits for good

3.8% of the edits failed, and before the faults nine in ten of those at two gateways. Their hosts took half of their cores, and they refused 70% of their edits throughout.
A gateway lets in as many writes as it finishes in 500 ms. Once each takes longer than that for another reason than its backlog, every refusal lowers the rate, and so the limit, down to its least. [It has since been cured](../overload/refusing-only-where-it-helps.md) up to a second.

## Two trials, on the same data

| Trial | Result |
| --- | --- |
| Each worker kept to one core, six times by turns of 10 s | The median p50 and p99 were 50 and 400 ms without, 40 and 300 with, and 39 and 265 if workers could also preempt. The CPU was the same. |
| The same, with the turns shifted | Spoilt: a load machine lost five of its eight cores. |
| No relay for 13 groups, overlapping batches, and partitions at the normal priority; edits alone | An edit sent 6.6 KB in place of 10.5, and its median fell from 219 to 178 ms. Its p99 rose from 350 to 440, while all replicas of one partition lagged. |
| The same, at the peak | Spoilt likewise. The floor's p99 was 610 ms. |

**The first was badly designed.** Its turns had a period of 30 s, as checkpoints have, and more was written in the turns without. So the gain is likely, and not shown. Draw the turns at random.

## What stands in the way

A search is 6.5 times its limit, and an edit 20 times. Twice the limit cannot be had on such hosts: their median round trip was 4 ms, and an idle path's p99 was over 100.
What is ours is the CPU of counting, the packets of a search, and the waits between an epoch's phases.
