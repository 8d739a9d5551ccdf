# Feeds in the order of a memtable's stripes

> **In short.** From cluster version 8 a large feed's terms are not sorted. A cache brings most repeats together, and they are written in the order of the
> stripes that will take them. With shorter loops in the indexer and the analysis, a partition's part of an edit fell from 16.7 to 13.6 µs.
> **Those feeds grew by a fifth,** and [bytes turned out to matter](a-congested-disk.md). The budget of 97 µs for an edit on three replicas is missed: it takes 200.

**The problem.** In a profile of twelve nodes, making feeds, decoding them and sorting them by stripe were 15% of an edit without its flushes, and analysing both versions another 6%.

The figures are from `edit_cost 100000 300000 --editing 2000`, one run of each build side by side with the one before these changes, on a machine that was busy with other work.
Shares are of that program's samples, loading included. They cannot be compared with another entry's.

## Options

| Option | Partitions, µs | Groups, µs | Bytes of feeds for an edit; for a new listing |
| --- | --: | --: | --- |
| As it was | 15.4 | 9.9 | 781; 715 |
| The same bytes: one sort of 128-bit integers, [encoded without branches](branch-free-terms.patch), and the indexer's new loops | 15.7 | 10.6 | The same |
| As it was, beside the next | 16.7 | 10.6 | 781; 715 |
| **Striped terms, the indexer's new loops, and faster keywords and words** | **13.6** | **9.5** | 930; 817 |

| Each change by itself | Share before | After |
| --- | --: | --: |
| The indexer places all terms, then starts the rows, then posts; splits are found by the hash that gives the shard; its columns have no parity | 8.7% | 7.2% |
| Writing the terms | 5.8% | 4.0% |
| Reading them, and sorting them by stripe | 3.8% | 1.0% |
| A short keyword in an array is one load of 16 bytes, and so is a word before a space | 8.6% | 7.2% |

[Terms that were not brought together at all](../storage/companions.md#what-it-costs-an-edit) had lost before, since the memtable then looks up every mention. A full hash table would
find every repeat, but would need a secret hash against chosen collisions, and a branch for each probe. The cache has one slot for each hash, so a collision only repeats a term, and replicas agree on the bytes.

Small feeds stay sorted. With all of them striped, the test of counts had 4,276 bytes between the nodes for each edit, against 3,499. So the layout is used from 2,048 mentions on, which
twelve nodes reach at some 16,000 edits a second, and many groups seldom do. That number was reasoned and not tuned, and [has since been halved](cheaper-short-lists.md).

Another price is that a reader can no longer check that each term comes once and in its place. It relies on the checksum that two replicas of the partition have agreed on.

## Wrong guesses

- **That wrongly guessed branches were the cost of encoding,** for the [second time](cost-of-an-edit.md#wrong-guesses). Without them the encoding fell from 3.0% to 2.3%, and the wider sort took more than that back.
- **That the new layout would be written in under 1 µs.** It takes about 1.5. A third of that is misses in the cache of repeats and in the tallies, which outgrow the first level. To sort the mentions by stripe first should cure that, and was not tried.

## Only reasoned about

- **Letting the third replica take its feeds from a peer.** It would save a third of the partitions' 64 µs. But a frozen replica would have to be replaced within an epoch, feeds would cross zones, and a third witness would be lost.
- **Fewer calls for an epoch.** Twelve nodes still make about 350, for some 45 ms of CPU. Staging through one relay in each zone, or on two replicas with a one-way copy to the third, would save a tenth to two fifths of that.
  At 39 epochs a second that is under a core, and each adds a way for one frozen node to hold writes up.

## Where an edit's time goes

60,000 edits a second and no searches, on twelve nodes with 10 million listings and 32 quiet cores, took 11.9 cores in a profile of 6 s. They were acknowledged in 49 ms at the median, and 77 at the p99.

| Partitions | Flushes | Merges | Groups' applying | HTTP and gateway | Calls, wake-ups, logs and the rest | In all, µs |
| --: | --: | --: | --: | --: | --: | --: |
| 64 | 34 | 13 | 20 | 13 | 55 | 199 |
