# The peak for half an hour, and the layout for it

> **Since then.** [A later run](settings-between-machines.md#what-limits-it) fitted in memory, and found another cause of refusals.

[The last run at 400 million](covering-lists-at-400-million.md#the-second-run) met the limits for a minute at 15,000 searches a second, with a stub in place of a fix and with gateways that were started by hand.

## Sharing out 256 cores

A machine has 4.19 GB for each core and 25.5 GB of disk, whatever its cores. A zone has 85 cores. Just after a load, its 13 groups took 217 GB and its partitions 69.
This table is arithmetic. It adds a tenth for garbage, 13 bytes a listing for each further group, and 2.3 to 2.7 GB for a node's heap and its kernel.

| Machines of a zone | Data on each, GB | Memory needed, of what there is | Disk left above [the reserve](../../docs/troubleshooting.md#when-disks-fill), GB |
| --- | --: | --- | --: |
| Terms on 12 of 5 cores | 19.5 | 21.8 of 20.9 | 0.3 |
| **Terms on 13 of 5** | 18.4 | 20.7 of 20.9 | 1.6 |
| Terms on 16 of 4 | 16.0 | 18.3 of 16.8 | 4.4 |
| Documents on 4 of 5 | 19.0 | 21.7 of 20.9 | 0.9 |
| **Documents on 5 of 4** | 15.2 | 17.9 of 16.8 | 5.3 |
| Everything on 17 of 5 | 19.9 | 22.6 of 20.9 | None |

No layout has slack. We keep 13 and 5, since a document that is not in memory costs one read, where a list costs many.

Two things change. **Each document node gets one partition,** which is the default, and not three. A table of 4.6 GB may keep 24% of garbage, and one of 14 GB only 10%. A page also takes five calls, and not 15.
**The gateway is a role of the term nodes,** but for the three that are the coordinator's members. The launcher now lays a cluster out so, and gives the documents a quarter of the machines, where they had a third.

The referee still sends to the gateways in turn. Choosing them by their requests in flight would hide a slow one, and would make the figures incomparable with earlier ones.

## The questions at 40 million

One machine cannot say what more machines gain, nor run 1,000 nodes under load.

1. Does capacity grow 1.8 times from 12 machines of 4 cores to 24? Do 24 do better with the roles parted?
2. Do 1,000 nodes on 120 cores hold 12,500 searches a second, with a node frozen?
3. Does one partition on a document node load as fast as three did? The larger run depends on that.

### The answers

[No run met the limits](../../results/cluster-sizes.md#40-million-listings-on-12-and-24-machines-and-on-1000-nodes), so no capacity was found. We had expected the cores to set it, and it was the hosts.
A bare TCP connection took 6 to 12 ms at the p99 between most machines, and up to 31 ms at the worst. **A gateway's p99 followed what its host took away,** as here with 1,000 nodes at 3,500 searches a second:

| Stolen, of a machine's 8 cores | Machines | The p99 of their gateways, ms |
| --- | --: | --- |
| Under 0.5 | 7 | 41 to 120 |
| 0.6 to 1.8 | 5 | 85 to 140 |
| 2.7 to 3.9 | 3 | 210 to 520 |

At low rates, a search of over 50 ms spent 20 to 35 of them on the watermark, 11 to 24 on its fetch, and under 4 working. A gateway made one round at a time and asked two members, so one late packet held up all of its reads.

1. The most that is answered grows 1.76 times from 12 machines to 24, if their roles are parted. That is also the better layout below an overload:

   | 24 machines, offered 25,000 a second | Search p50, p99, ms | Mean fetch, ms | Busy cores | Stolen | Failed |
   | --- | --- | --: | --: | --: | --: |
   | Every role on each | 38, 180 | 13.3 | 66 | 7 | 3,813 |
   | Parted | 22, 110 | 6.8 | 53 | 10 | 0 |

2. No. They take 48 cores at 2,000 searches a second, and at 12,500 the edits wait for seconds.
3. Nearly. Two partitions loaded 67,000 listings a second each, where a node with three had loaded 73,000.

## The questions at 400 million

The smallest cluster that holds the data is the one above.

1. Does it hold the peak for 30 minutes with a pin of five, as the product is built? Do memory and disk stay level?
2. Do the limits hold at that rate through a frozen term node, a killed document node, a frozen leader, a rebuilt machine, a flash sale and a zone that is cut off?
3. What is its capacity, and what limits it?
4. Does it hold 2,500 of a shop's searches a second?

### The answers at 400 million

All are no, and [these are the figures](../../results/cluster-sizes.md#half-an-hour-of-the-peak-at-400-million-listings). The cluster answered 99.9% of the peak for a minute, and then settled at about 21,500 searches and 51,000 edits a second.
It met the limits at no rate that was tried, down to 6,000. No answer was wrong, and no write was lost.

## What limits it

**1. Memory, under steady edits.** A term machine has 18.1 GB of page cache. The mean group grew to 17.5 GB, as [the model](../storage/a-machine-that-is-nearly-full.md) had said, but the largest reached 19.5 with a merge under way.
Our wrong guess was to size for the mean: most searches need several groups, so one that pages holds many of them up. On such a machine half of the workers' time was in the kernel, and `kswapd` had another 5% of the cores.

Merges seem to set it off. When the pin held the large ones back, major faults fell from 75,000 a second to 21,000. Refused searches fell from 9% to 1%, and rose to 6% as garbage grew. When it closed, all replicas merged at once, and for four minutes a quarter of the searches were refused.

| Mean ms of a search | Watermark | Network | Replica's queue | Retries | Working | Probes, and their queue | Fetch |
| --- | --: | --: | --: | --: | --: | --: | --: |
| The peak's first 100 s | 1.1 | 7.0 | 3.9 | 1.1 | 1.4 | 3.5 | 8.0 |
| Its 30 minutes | 1.6 | 7.4 | 13.7 | 7.0 | 1.9 | 6.4 | 8.9 |
| Their 21% over 50 ms | 4.4 | 12.0 | 56.2 | 29.7 | 4.0 | 22.8 | 12.3 |
| 12,000 a second, afterwards | 1.0 | 4.8 | 1.0 | 0.5 | 1.7 | 2.3 | 5.6 |

**2. The hosts.** With everything in memory, the p99 was still 80 ms at 6,000 a second, just after the load, and 120 to 180 at the peak. The run before had 41 and 73, with half the stolen cores and a round trip of 1.8 ms, against 3 here.
The builds and the layouts differ too, and were never run on the same machines. **So it is not shown that the hosts explain it all,** nor that the new layout or the new hedging gains anything at this size.
The peak kept 145 cores busy before it paged, against 135 then.

**3. A document node's `--memory` has no good value.** With 4G, edits alone waited for 1.6 s at the median, most likely in the throttle. With 6G and a later build they did not, but the heap grew to 3.5 GB and pushed a tenth of the documents out.

Before it paged, a term machine's profile was flat: `Lines::copy` had 2.1% of the machine, an iterator's `fold` 2.0, cached filters 1.8 and `List::contains` 1.5. The network's tunnel had 9%.

## What should close the gap

None of this was measured.

- **A tenth more memory, or a tenth fewer bytes.** Term machines of 6 cores would do, which makes 294 in all. Within 256, [the savings that were not built](../storage/lean-segments.md#not-built) add up to some 90 of a listing's 570 bytes.
- **Even groups.** They ranged from 15.7 to 17.4 GB after the load, which is more than the slack that there is.
- **Let a group's replicas take turns at large merges,** and send its searches to the other two meanwhile. That also spreads out the merges that a pin has put off.
- **Let the throttle go by the memory that writes really take,** also at 4G, and have a node that pages give its freed pages back.
- **Have clients leave a slow gateway.** `referee run --least-busy` is there to measure that. Its one run lay between two of the ordinary kind that differed by more than twice, so it showed nothing.
