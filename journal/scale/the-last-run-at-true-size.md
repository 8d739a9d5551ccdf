# The last run at 400 million, and 1,000 processes

> **In short.** The peak was answered for half an hour, but never within its limits, on hosts whose floor alone was twice those. 1,000 processes collapse under it.

## The questions

One machine holds a fortieth of the data, and cannot give 1,000 processes more than 32 cores. So it cannot answer these.

**1,000 processes on 126 cores, with 40 million listings.** They last fell behind at 21,700 edits a second, before the runs and slabs, the new routing and the fewer wake-ups.

1. Do they now complete 12,500 searches and 30,000 edits a second with one node frozen? If not, what gives way?

**255 cores, the fewest that hold 400 million listings.** None of these changes has run at that size: members on the document machines, pinned workers, a word's texts in one shard, cheaper passes, and the rule by which a slow gateway admits writes.

2. Is the peak sustained for 30 minutes with a pin, and through each fault, a rebuilt machine included?
3. What do a search and an edit now cost, and where does their time go?
4. What does the cluster answer of a shop's searches, and where is its capacity?

## 400 million listings

[The results](../../results/cluster-sizes.md#half-an-hour-at-400-million-listings-through-every-fault) have each minute and each fault. The table is of the 280 s with a pin, as [the first one](where-the-time-goes.md#the-table) was, which also gives the limits.
The hosts took 29 cores away, where they had taken 32. The two runs were on different machines, and nothing was changed alone, so no row shows what one change gained.

| | `c619ccb6` | `1078aa95` |
| --- | --- | --- |
| A search: typical, slowest 1%, ms | 39, 310 | 26, 260 |
| The floor's slowest 1%, ms | 117 | 163 |
| Searches refused, % | 1.1 | 0.14 |
| Cores in the nodes | 110 | 99 |
| Sent, MB/s | 1,135 | 939 |
| Searches of at most two round trips, % | 88.4 | 89.4 |
| **A search's phases,** mean ms of all and of those over 50 ms | | |
| The watermark | 6.9, 22.9 | 3.6, 27.0 |
| The gateway's queue and its work | 2.1, 7.9 | 0.6, 4.0 |
| A step's way there and back, and retries | 11.9, 24.7 | 8.7, 28.4 |
| The replica's queue | 8.9, 26.9 | 2.1, 9.1 |
| Working | 1.2, 2.2 | 1.1, 2.9 |
| Probes | 2.2, 6.0 | 1.3, 4.6 |
| The fetch | 11.8, 19.4 | 10.4, 29.3 |
| **An epoch,** ms until every set has a majority: typical, slowest 1% | | |
| Sealed | 25, 74 | 5, 20 |
| Partitions have applied | 73, 160 | 30, 94 |
| Groups begin | 133, 246 | 65, 178 |
| Visible | 175, 322 | 80, 215 |
| A batch's wait to be sealed | 99, 266 | 36, 142 |
| **The term machines' cores,** % | | |
| Computing, sending, on disk | 42.5, 22.4, 0.2 | 37.1, 21.2, 0.2 |
| Stolen, idle | 12.3, 22.6 | 11.4, 30.1 |
| Workers that run, and that wait for a core | 77, 54 | 75, 28 |

1. **The peak is not sustained.** In the calmer minutes the p99 was 1.5 to 2 times the floor's, against an aim of 1.2. One fault's span lost nothing, the killed document node's. With a zone cut off, 4.5% of the other zones' searches were refused, where it had been 16%, and a tenth of their edits failed.
2. **The waits that were ours have shrunk, and a search's CPU has not.** An epoch takes half as long, and a replica's queue a quarter. A search still takes the workers 3.0 ms, against an aim of 1.5. Of a slow search, 85 of 105 ms are now the three phases that cross the network.
   The profile is flat: no function has 5%. Edits alone take 24.8 cores, where they took 31, against an aim of 22.
3. **The slow gateways' cure seems to hold.** Before the faults, 1,480 edits were refused in 16 minutes, and 62,040 more found no free client during one stall. Three gateways had hosts that took half of their cores, as two had before, when 3.8% were refused.
4. **A shop's searches reach their edge at 5,000 a second, as they did.** One takes 21 ms of CPU with its edits, and 10,000 a second would need all of the cores. No capacity was found, since even 6,000 plain searches a second had a p99 of 140 ms, on a floor of 136.

### What is not explained

- **Edits took 2 to 4 s in the two minutes around the pin's end.** For half a minute the nodes read 3.4 GB a second, with 10,600 major faults, so the data had outgrown the memory. But the floor was over a second too, and the second minute had few faults.
- **Just after the rebuilt machine had copied its data, one minute had 97,000 searches and 225,000 edits refused.** The replicas' queues were nine times their usual length. Its 2.1% over eight minutes is a new open bug.

## 1,000 processes

**No. They take either half of the load, and collapse under both.** [The results](../../results/cluster-sizes.md#1000-nodes-on-126-cores) have each run.

| Offered a second | Done | The nodes' cores | The kernel's | Stolen | Median round trip, ms |
| --- | --- | --: | --: | --: | --: |
| 2,000 searches, 4,800 edits | All | 41 | 15 | 20 | 4 |
| 12,500 searches | 12,477 | 44 | 17 | 22 | 5 |
| 30,000 edits | 29,448 | 40 | 14 | 24 | 4 |
| 6,000 searches, 14,400 edits | 1,335 searches, and no edit | 53 | 25 | 23 | 131 |
| 12,500 searches, 30,000 edits | 4,749 and 490 | 46 | 22 | 25 | 63 |

**What gives way is the network between the machines, and our reaction keeps it down.** One machine had 39,600 connections. Once its tunnel queued for seconds, the nodes took their peers for silent,
dropped the connections and made new ones, which is more traffic. That machine's nodes dropped 66,561 for silence, and its kernel resent 3.4 million segments. The watermark stood for up to 15 s, and mostly no replica held it: the seals were not arriving.

The two halves alone take 115 cores between them, less what they share, and the hosts left about 100. So the goal was out of reach here in any case, but a cluster should shed what it cannot do.
Whether this build is worse than `3f65a307` is not known, since the hosts were busier and the two did not take turns.
Not tried: a longer patience for a peer while many are silent at once, and one connection for each pair of machines. The second would cure it, and would no longer be a test of 1,000 independent nodes.

### A hard case: `nothing lost` was broken

The run after the first collapse found 108 listings with a revision that the referee did not expect. Each was newer than expected, and from the run before.

- The collapsed run's read-back saw epoch 3784 at most, while the cluster was still working off its queues. The referee takes a write of unknown outcome that it does not find for one that never happened, and saves that.
- All 482,829 listings of that saved state were then read again. 463 differed, and had been written in the epochs 3771 to 3832.
- **Each of the 463 held the last revision that had been sent for it,** also the 15 that had been sent several. The referee sends a listing nothing more after an unknown outcome, but goes on after a refusal. So refused writes that took effect would not all be last.
- None was older than expected. 193 more were absent, which late deletes and those of the next run would explain. They were not told apart.

So these are writes of unknown outcome that took effect late, which the API allows. The outcomes themselves were not kept, so that is an inference. The later two verdicts name the same epochs.
The referee should keep such a listing in doubt until a later write to it is acknowledged. That is not built.
