# Faults at the peak, and an overload of 1,000 processes

> **In short.** A frozen node, a frozen leader and a rebuilt machine no longer fail a request at the peak, and a zone catches up from the logs. 1,000 processes level off, with every verdict `ok`.
> **Two zones still refuse some searches in a thousand at the peak, and 1,000 processes take too few edits.**

## The questions

One machine holds a fortieth of the data, and its copies take seconds. Nor can it give 1,000 processes a network. So it cannot answer these.

**400 million listings on 255 cores,** which are the fewest that hold them.

1. At the peak, do at most 0.01% of the other gateways' requests fail while a term node is frozen, the leader is frozen, a machine is rebuilt, and a zone is cut off?
2. Does a zone that was cut off for 90 s now catch up from its peers' logs? Does a rebuilt machine catch up under the peak's edits?
3. Where does the time go now?

**1,000 processes on 126 cores, with 40 million listings.** They [collapsed](the-last-run-at-true-size.md#1000-processes) under 0.10, and three verdicts were `broken`.

4. Does the mended referee find every verdict `ok` in an overload?
5. Do they level off when they are offered the whole peak, and do they complete half of it with one node frozen?

## The answers

[The results](../../results/cluster-sizes.md#the-peak-at-400-million-listings-through-four-faults) have the commands and each span. The build was `cdf87d8a`, so the later changes to admission and to checkpoints have not run at this size.

1. **Three of the four faults failed no request. A zone that is cut off still does:** 0.24% of the searches, and 0.51% while it catches up, which is much as before. At 18,000 a second none failed.
   The refusals came in bursts, nearly all in four of the nine spans of ten seconds. The term machines then used 3.3 of their 5 cores on average, and up to 4.1. In the worst span, the host took two cores from one of them, whose group had only one other replica.
   That points to a want of cores, but the refusals were not traced to their groups. No rate between 18,000 and 25,000 was tried.
2. **Yes, both.** No node copied anything after the cut, and the zone's extra load had passed within about 40 s. The rebuilt machine caught up under 60,000 edits a second.
3. The table is below. Nothing was done for speed, and the hosts were calmer than [last time](the-peak-with-cheaper-searches.md#the-table).
4. **Yes.** All six verdicts were `ok`, among them the overload's own and that of the run after it, which is where the old referee had blamed late writes.
5. **They no longer collapse, but the edits miss both aims.** With one node frozen they took 20,300 a second, against 30,000. Offered the whole peak, they took 10,400, which is 43% of the most that they took in any run, against 80%. The searches got the difference.
   The nodes, the kernel and the tunnels had 90 to 93 of the 126 cores in every overload, so something other than the sum of the cores is the bound. The busiest machines were not examined.
   The hosts were far calmer than under 0.10, which was not run again. So this does not show how much of the gain is the new admission's.

## Where the time goes

These are the first 120 s of the peak, with no fault and no pin, on a `perf` build.

| | Measured | The limit, [as counted before](where-the-time-goes.md#the-table) |
| --- | --- | --- |
| A search: typical, slowest 1%, ms | 17, 120, on a floor of 61 | 6 |
| An edit's slowest 1%, ms | 240 | 16 |
| Cores in the nodes | 84 | 11, and 5 to read the passes' bytes |
| A search's steps, ms | 1.16 of CPU, in 1.38 | 0.2 |
| Sent, MB/s | 1,116 | 360 |

| A search's phases, mean ms | All | Those over 50 ms | What it waits for |
| --- | --: | --: | --- |
| The watermark | 1.2 | 23.2 | The members' machines |
| The gateway's queue and its work | 0.2 | 3.1 | A core |
| A step's way there and back, and retries | 4.1 | 24.6 | The network's tunnel |
| The replica's queue | 0.3 | 1.8 | A core |
| Working | 0.7 | 2.7 | |
| Probes | 0.7 | 3.8 | A third round trip, in 10.3% of the searches |
| The fetch | 6.1 | 28.9 | The slowest of five partitions |

| An epoch's phases, ms after its proposal | Half, 90% and all of the replicas | The same in the slowest 1% | When every set has a majority: typical, slowest 1% |
| --- | --- | --- | --- |
| Sealed | | | 4, 11 |
| Partitions have logged | 10, 13, 15 | 20, 26, 36 | 12, 23 |
| Partitions have applied | 21, 30, 36 | 33, 49, 64 | 26, 47 |
| Groups begin | 34, 43, 59 | 58, 69, 169 | 40, 69 |
| Groups have applied | 41, 51, 76 | 64, 78, 190 | 49, 78 |
| Visible | | | 54, 102 |

| The cores' time, % | Computing | Sending | On disk | Stolen | Idle |
| --- | --: | --: | --: | --: | --: |
| 39 term machines | 30.0 | 23.7 | 0.3 | 5.0 | 41.1 |
| 15 document machines | 16.8 | 29.9 | 0.9 | 2.5 | 49.8 |

| Why the last were last, % of 112 epochs | It began late | It was slower | It had more work | Its sync |
| --- | --: | --: | --: | --: |
| The last group | 63 | 32 | 0 | 5 |
| The last partition | 1 | 98 | 0 | 1 |

The long tail is of two slow machines: one was the last group in 61% of the epochs, and another the last partition in 54%. No epoch waits for the last replica.
