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
