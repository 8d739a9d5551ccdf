# Covering lists at 400 million, on separate machines

## The questions

One machine [holds one group at its true size](../search/measuring-at-true-size.md), and so gives a search's CPU without a network. It cannot answer these:

1. Do covering lists fit the memory and the disks of 256 cores? By their size on disk they do not, but rows should now be cold.
2. What rate does the whole cluster hold within the limits, and what stops it there: CPU, page faults, one busy group, or waiting?
3. What do a load and the peak's 60,000 edits a second cost with 20 groups?

The smallest cluster that holds the data has 60 term nodes, since a machine has 24 GB of disk. They get 4 cores and 16 GiB at first, so that the second question has an answer even if
the first is no. Then each loses a core and 4 GiB, which leaves 255 cores in all.

## The first run

It was of `ab5ffa48`, and [its figures](../../results/cluster-sizes.md#covering-lists-at-400-million-listings) missed the limits at every rate. On 255 cores it was worse than the lists before, which had held 2,000 searches a second.

**Rows are not cold, and that was our wrong guess.** A group had 11.0 GB of lists and 4.75 GB of rows, which is 552 and 237 bytes a listing. Under searches alone, with room for nine tenths of that, the kernel kept 99% of the rows and 85% of the lists.
Three quarters of the major faults were in `Window::move_to` on a worker, which is a read of a row. A search that a tag drives reads a row for each posting, and one such row keeps a page of some 300 in memory.
So every byte of a group counts as hot. On 256 cores that allows about 600 bytes a listing with 13 groups, which would take 20 GB of a machine's 24 on disk.

**A fault stops a worker, and the searches behind it wait.** At the peak, with half of the cores idle, a search's time went as follows, in ms:

| | Watermark | Network | Replica's queue | Working | Probes, and their queue | Retries | Fetch | Gateway |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| The mean at 6,000 a second, at one gateway | 0.9 | 4.5 | 0.6 | 3.5 | 3.0 | 0.5 | 10.0 | 0.2 |
| The mean at 25,000 | 3.0 | 6.5 | 17.0 | 2.8 | 11.0 | 11.7 | 11.5 | 2.8 |

**The fetch is the longest wait** below the peak, at four round trips. It waits for a wave, and then for the slowest of five machines that are also applying edits.

**CPU was not the limit.** The nodes took 122 cores for 19,500 searches and 60,000 edits a second, and the rest of the kernel 44. On the term nodes 30% of that was in the kernel, mostly for faults and switches. No function of ours had 4%.
The busiest term node had 1.4 times the mean.

**The edits alone missed their limit,** with a median of 172 ms and a p99 of 350. They took 35 cores, and sent 7.1 KB each.

**A load was held back by a constant.** Bulks of 2,000 went at 190,000 listings a second on machines that were a quarter busy, since the coordinator let some 28,000 listings of large bulks be under way in the whole cluster.
We first blamed the document nodes' `--memory`, and raising it from 15G to 36G changed nothing. Bulks of 400 were still large. Bulks of 250 went at 366,000.

The hosts took up to 56 of the 315 cores away, and the round trip rose from 2 to 4.5 ms with that. So the latencies say less than the counts of bytes and faults do.

## The questions for a second run

[Lean segments](../storage/lean-segments.md) should bring a group to some 570 bytes a listing, but that is a reckoning from 2 million listings. Formats are about to be frozen, so it must be known now.

1. Do 13 groups now fit 255 real cores, on disk through the load and in memory after it?
2. If so, what rate meets the limits, and does the fetch still wait for four round trips?

The cluster is that of the last release's run, with 39 term nodes of 5 cores and 15 document nodes of 4, so that the two can be compared.

## The second run

It was of `33c1958c`, and [these are its figures](../../results/cluster-sizes.md#lean-segments-at-400-million-listings).

**13 groups fit, at 544 bytes a listing.** Merges turned lean when a group had 8 GB, by the rule for disks. Before that a listing took some 690 bytes, and its lists then went from 3.3 times its rows to 2.2.
Under the peak, the groups had over 99% of their pages in memory. The fit is close, though: the largest groups were short of memory at times, when their files took over 17 GB. Bulks of 2,000 loaded 363,000 listings a second, against 190,000.

**The limits were met at 15,000 searches a second, and not at the peak.** That took two changes during the run.

| Change | Searches a second | Answered | Search p99, ms | Mean fetch, ms |
| --- | --: | --: | --: | --: |
| None | 12,000 | 54% | 520 | 134 |
| No long `MADV_WILLNEED` on document nodes, and `--memory 4G` for 6G | 12,000 | All | 62 | 5.0 |
| The same | 25,000 | 99.75% | 150 | 15.9 |
| And the gateways moved to term machines | 25,000 | 99.85% | 73 | 6.8 |

The first stands in for [a fix](../bugs/v8-a-fetch-read-far-ahead.md) that could not be built in time. Its two parts came with one restart, so their gains are not known apart.
But the document nodes were short of memory again at the peak, and `madvise` did not come back to the top of their profile.

**The fetch now waits for two and a half round trips** at a low rate, and is still the longest wait. These are the means over all gateways, in ms:

| Gateways | Searches a second | Round trip | Watermark | Gateway's queue | Network | Replica's queue | Working | Probes | Fetch |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: |
| With the documents | 6,000 | 1.7 | 0.6 | 0 | 3.0 | 0.1 | 1.1 | 1.3 | 4.1 |
| | 18,000 | 1.5 | 0.7 | 0 | 3.1 | 0.2 | 1.0 | 1.1 | 5.8 |
| | 25,000 | 1.9 | 2.1 | 2.1 | 5.6 | 0.5 | 1.0 | 1.5 | 15.9 |
| | Its 11% over 50 ms | | 12.6 | 16.6 | 11.1 | 1.4 | 1.9 | 2.6 | 33.5 |
| Beside the terms | 25,000 | 1.9 | 0.7 | 0 | 4.7 | 1.3 | 1.3 | 2.1 | 6.8 |
| | Its 2.2% over 50 ms | | 9.2 | 1.6 | 14.2 | 15.5 | 8.1 | 11.1 | 13.7 |

### What limits it

**The search itself no longer does.** The nodes take 87 cores at the peak, or 3.5 ms for a search with its edits. With `2ea3c07`, on other machines, it was 5.9 ms.
One zone's term machines were 60% idle. Their profile had `Lines::copy` at 1.7% of the machine, and then an iterator's `fold`, the bitmap of live rows, cached filters, features and `memmove` at 1.0 to 1.3 each.

1. **The document machines' cores.** With the gateways they were 70% busy while the term machines were 40%, and every search and edit passes them twice. Over a third of that was the kernel and the network's tunnel.
   Our largest function there was `Codebook::decode`, at 2.6% of the machine.
2. **Memory, which has no slack.** A document machine has 13.8 GB of segments and 2.3 GB of heap in 16.8 GB. Edits added 0.3 GB to that in eight minutes. The cluster's major faults rose from none in the first runs with the stub to 28,000 a second in the last.
   Garbage had not yet reached its limit, so **half an hour of the peak would be worse than these minutes.**
3. **Stolen cores.** In the minute at 15,000, the p99 of each 4 s fell from 55 to 31 ms as the hosts' share fell from 13 cores to 2. Even 12,000 missed the limit once.
   The gateway that gave nearly all of the last peak's 429s was on a machine that had lost 1.7 of its 5 cores.

### What should close the gap

None of this was measured.

- **Spread the gateways over the term machines,** in the launcher's layout. That alone halved the peak's p99 here, for 15 more busy cores. As a role of the term node, a gateway would need no second process.
- **Give the partitions room.** They may keep 24% of garbage, or 10% once a table is large, whatever the machine has. That limit should fall as memory fills, as a group's style does. Sources are 158 of their 172 bytes.
- **Let a group's merges fit in what is free.** One may write an eighth of the group, which is 2 GB, where 1.4 GB is free.
- **Build with `tools/pgo`.** This build lacked even link-time optimization, which is worth about a tenth of the CPU.
- **Have clients leave a slow gateway,** as a balancer that goes by requests in flight would.
