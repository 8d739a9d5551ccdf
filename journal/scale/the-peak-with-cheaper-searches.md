# The peak with cheaper searches

> **In short.** The nodes take 83 cores where they took 110 and then 99, and two zones now answer 99.7% of the peak. **The aims of 70 cores and of half a search's CPU are missed, and so are the limits.**
> No one thing is dear any more. What is left is spread over cache misses, the fixed costs of calls, and edits that rewrite every posting.

## The questions

One machine holds a fortieth of the data, or one group of 13 without its network, partitions or merges. So it cannot answer these. The smallest cluster that holds the data has 255 cores.

1. Do the nodes take at most 70 cores at the peak, where [they took 110](where-the-time-goes.md) and [then 99](the-last-run-at-true-size.md)? How much of a search's work is CPU, and how much is waiting for a core?
2. Do two zones now bear the peak, while the third is cut off?
3. What searches keep beside the lists is built as they go, and lost with each sweep. Does it pay under real merges and edits, and does it fit in the memory?
4. Where does the time go now?

## The table

This is the release build of `d6d56494`, in 220 s with a pin, as the earlier tables were. [The results](../../results/cluster-sizes.md#the-peak-at-400-million-listings-on-two-zones) have the commands and each minute.
**The hosts took 13 cores away, where they had taken 29,** and the two builds did not take turns. So the latencies say little about the code. A calm run of [an older build](the-peak-with-two-round-trips.md) took 98 to 105 cores with its pin.

| | `1078aa95` | Now | The limit, [as counted before](where-the-time-goes.md#the-table) |
| --- | --- | --- | --- |
| **The whole** | | | |
| A search: typical, slowest 1%, ms | 26, 260 | 20, 160 | 6 |
| The floor's slowest 1%, ms | 163 | 117 | |
| An edit's slowest 1%, ms | 350 to 570 | 290 | 16 |
| Searches refused, % | 0.14 | 0.003 | |
| Cores in the nodes | 99 | 83 | 11, and 5 to read the passes' bytes |
| A search's steps, ms | Not known | 1.40 of CPU, in 1.68 | 0.2 |
| Sent, MB/s | 939 | 1,089 | 360 |
| **A search's phases,** mean ms of all and of those over 50 ms | | | **What it waits for** |
| The watermark | 3.6, 27.0 | 1.1, 15.9 | The members' machines |
| The gateway's queue and its work | 0.6, 4.0 | 0.2, 0.7 | A core |
| A step's way there and back, and retries | 8.7, 28.4 | 5.3, 22.2 | The network's tunnel |
| The replica's queue | 2.1, 9.1 | 0.5, 3.6 | A core |
| Working | 1.1, 2.9 | 0.8, 4.0 | |
| Probes | 1.3, 4.6 | 0.9, 6.5 | A third round trip, in 9.7% of the searches |
| The fetch | 10.4, 29.3 | 8.0, 22.5 | The slowest of five partitions |

| An epoch's phases, ms after its proposal | Half, 90% and all of the replicas | The same in the slowest 1% | When every set has a majority: typical, slowest 1% |
| --- | --- | --- | --- |
| Sealed | | | 6, 17 |
| Partitions begin | 7, 9, 11 | 20, 32, 80 | 8, 31 |
| Partitions have logged | 11, 16, 19 | 23, 38, 88 | 14, 35 |
| Partitions have applied | 25, 35, 39 | 44, 59, 139 | 31, 55 |
| Groups begin | 41, 49, 62 | 65, 110, 204 | 47, 90 |
| Groups have logged | 45, 56, 76 | 69, 119, 236 | 54, 108 |
| Groups have applied | 47, 58, 79 | 74, 120, 234 | 57, 103 |
| Visible | | | 61, 114. Before that, a batch takes 36 and 95 to be sealed. |

| The cores' time, % | Computing | Sending | On disk | Stolen | Idle |
| --- | --: | --: | --: | --: | --: |
| 39 term machines | 28.7, where it was 37.1 | 25.8 | 0.2 | 5.3 | 40.0 |
| 15 document machines | 17.2 | 33.0 | 1.1 | 5.3 | 43.4 |

| Why the last were last, % of 222 epochs | It began late | It was slower | It had more work | Its sync |
| --- | --: | --: | --: | --: |
| The last group | 53 | 42 | 0 | 5 |
| The last partition | 14 | 86 | 0 | 0 |

So the long tail is still of slower machines. The three replicas of partitions that were most often waited for, in half of the epochs, share their machines with the coordinator's members.

## The answers

1. **No: 83 cores with a pin, and 88 over the whole run.** Steps take 35 of them. The term machines' workers take 24 more for gateways, calls and applying, their flushes and merges 9, and the document machines 14.
   A step's wall time is 1.2 times its CPU. Over the whole run the search's p99 was 1.25 times the floor's, against an aim of 1.2.
2. **Nearly.** With all of the traffic on two zones, 0.29% of the searches and 0.016% of the edits were refused, where 4.5% and 10% had been. The limit is 0.01%. The busiest term machines then used 4.2 of their 5 cores.
3. **It fits, and no minute shows its loss.** The heaps had 72 to 79 GB in all. Closing the pin cost 129 requests, where it had cost 62,000. But the run was too short for a sweep of the largest runs, and did not have these caches off for comparison.
4. **Mostly between the machines.** Of a search's mean of 17 ms, 15 are phases that cross the network. The tunnel and the kernel take as much of a term machine as its node's own code does, and twice as much of a document machine.

## A hard case: 90 s away means a whole copy

Peers [keep up to ten minutes of log](../../docs/overload.md), but the zone came back after 90 s and copied its checkpoints anyway. Having no room for two stores, a node deletes its own first.
So for about two minutes more the cluster had two copies of most data, and lent up to 2.6 GB a second. Meanwhile 0.47% of the searches were refused. In the half minute before that, the nodes read 6 to 10 GB a second from their disks.
**The cause was not traced.** The disks had 10 GB free on average, so the peers may have dropped their logs for room. The last run's cut was only 20 s long. ([It was traced later](../bugs/v11-k48-a-short-absence-cost-a-whole-copy.md), and that guess was wrong.)

## What stands in the way

[By turns at true size](../../results/a-group-at-400-million.md#beside-010), a search's passes take 0.69 of 0.10's CPU, and 0.59 at the p99. Each entry has what its changes gain alone.

| Part | What it takes | Why it goes no lower |
| --- | --- | --- |
| [Sorted](../search/sorted-searches.md) and [scored](../search/several-scored-words.md) searches | 62% of the passes | The median search fell by only a tenth. A driver of twelve postings already costs 220 to 320 µs, in cold code and scattered lines. A count to 1,000 takes about eight cache lines for each sparse match. |
| [Facets](../search/cheaper-facets.md) | 36% | [Masks](../search/deaths-by-term.md) and [planes](../search/planes-of-copied-filters.md) must first be learnt, at 13 ns a posting, which the study's prototypes were spared. A filter on prices takes 1.4 ns a posting each time. |
| [Topic tags](../search/topic-tags.md), among those | 23% | Two unrelated lists of a million are joined whole. Postings that knew their tags would avoid that, and memory has no room for them. |
| [A search outside its passes](../request-path/fixed-costs-of-a-search.md) | 0.42 ms, against 0.3 | Nothing in it has over 4%. The kernel has a quarter. |
| [An edit](../writes/cheaper-short-lists.md) | As much as before | It gives some 47 terms a new posting, which each of three replicas inserts, flushes and merges. Naming the dead added what the other changes saved. |

**One machine gained almost nothing.** [By turns with 0.10](../../results/against-0.10.md), 10 million listings took 4.5% less CPU, and neither build held 20,000 searches a second in any of three runs.
At that size the passes are, by reckoning, a fifth of the CPU, and the last two rows are the rest. The load was 12% slower, which was not traced. That span of commits also has the fixes of version 11, which [had cost about 5%](../testing/what-version-11s-fixes-cost.md).

A profile of a term machine at the peak agrees, in a `perf` build: outside the kernel, no function of a search has over 2.6%.
The next large gain would need another format, in which a posting is found without its block, or an edit that leaves postings in place.

**A wrong guess** was that the study's four changes would give their 32%, and the rest come from topic tags and fixed costs. They gave about half of that once the product had to build their data, and many smaller changes gave the remainder.
