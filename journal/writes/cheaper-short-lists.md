# Cheaper short lists and feeds, and what is left of an edit

> **In short.** A group's side of an edit fell by 11% with four groups, chiefly in merges, and striping smaller feeds saves about 2 µs with thirteen.
> **The aim was 29% of the whole edit, and is missed.** On real nodes, beside the same release's [feeds that name the dead](../search/deaths-by-term.md), no gain could be told from the noise.
> A sweep of large lean lists gained nothing. An epoch that brings a group nothing is no cheaper, but no busy cluster has one.

**The problem.** At 400 million listings, 60,000 edits a second take 31 cores, and the budget is 22. On one machine they take a third of the cores that searches need.

All figures are CPU time on a machine that other work kept overloaded. Only pairs that ran side by side compare, and those to about 5%.

## Where the time goes

These are shares of the nodes' samples, with the kernel's, from one profile each of `811be51d`. Syncs were free.

| | Twelve nodes, 9,000 edits a second | Three nodes, one partition, 15,000 |
| --- | --: | --: |
| Partitions apply | 19 | 22 |
| Groups apply | 10 | 10 |
| Flushes | 10 | 16 |
| Merges | 7 | 28 |
| Calls, wake-ups, logs, scrubs, HTTP and the gateway | 54 | 24 |

The second has a million listings, and each of its partitions has a node's share of the peak. No function has over 4% in the first.

## What was changed

Most lists have a posting or two. Each paid for finding its columns in each of its segments, with two divisions for each, and for a sort that was made for thousands of features.

`search_cost DIR --listings 2000000 --groups 4 --edits 2000000 --edit-rate 12000 --searches 10 --seed 909` ran with and without the next three changes, and then again with the cores swapped.

| µs for each version and replica | Apply | Flush | Merge | All |
| --- | --- | --- | --- | --- |
| An edit, before | 6.3, 5.9 | 7.3, 7.3 | 14.3, 14.4 | 27.9, 27.7 |
| After | 6.0, 5.9 | 6.7, 7.0 | 11.8, 11.9 | 24.5, 24.8 |
| A loaded version, before | 3.6, 3.7 | 9.9, 9.7 | 1.9, 2.0 | 15.5, 15.4 |
| After | 3.6, 3.7 | 9.3, 9.3 | 1.9, 1.9 | 14.9, 14.9 |

Each one's gain is that of its functions in those profiles, as a mean over loaded and edited versions. None changes a format, or what a search reads. By reckoning, a job holds under 200 KB more.

| Change | µs before | After |
| --- | --: | --: |
| The rows of up to 256 short lists are read together, a block at a time and segment by segment. A sweep works out once how a segment's column becomes the run's. | 3.0 | 2.2 |
| A sweep asks which postings are alive in flat loops, over a table of its segments. | 1.16 | 0.83 |
| Up to 32 features are sorted by counting each one's rank, and up to 256 by merging such runs. The figure includes the feeds' sorts. | 2.1 | 1.9 |

A bug that put these records in the wrong order passed the tests of sweeps, whose shrunken limits make every list long. `store/tests/store/records.rs` now sweeps short lists too, and catches it.

**Feeds are striped from 1,024 mentions on,** in cluster version 11. [The bound had been 2,048](striped-feeds.md), and the peak's feeds for 13 groups fall just short of that, once an epoch is cut into chunks.
In `edit_cost 100000 600000 --groups 13 --editing 3400`, writing, reading and regrouping the terms went from 4.6 to 2.2 µs for each write, in one pair of runs. That was with a bound of 256, which should stripe few more of those feeds.
It costs about 135 bytes of feeds for an edit, once the terms of the dead are reckoned out. The test of counts has smaller feeds, and there the bytes between nodes grew by 2.7%. With a bound of 512 they grew by 16%.
Four groups at the peak had striped feeds already.

Three smaller changes are each under 0.2 µs by the profile, and were not timed apart. The search for `_doc_count` is prepared once, a small source is copied from a memtable without counting a reference, and a feed's columns are read a word at a time.

### On real nodes

Three nodes with two partitions, four groups and 400,000 listings took 10,000 edits a second for 60 s, by turns. The later build has all that had changed since `811be51d`, with the terms of the dead in its feeds.

| | The nodes' CPU, s | Edits' p50, ms |
| --- | --- | --- |
| `811be51d` | 200, 208, 205 | 17.1, 14.5, 13.0 |
| `336e403b` | 203, 202, 200 | 13.4, 13.9, 12.0 |

That is no difference. A table so small merges little, and the leader seals more epochs when they are quicker. After each of the later runs, the referee found 1,000 answers exact. Twelve nodes with 10 million listings were not run.

## What failed

| Tried | Outcome |
| --- | --- |
| The same changes, on one sweep of a lean group of 20 million listings | 12 s before and after. Its lists are long, and its hottest instructions are prefetches of rows, ranks and live bitmaps, which wait for memory. This is the case of the true size. |
| Direct writes for the whole blocks of a log's append | In a loop of appends and syncs on ext4, one of 800 KB took 260 µs of CPU for 410, one of 250 KB 160 for 230, and one of 60 KB 190 for 160. That would be about 0.05 cores at the peak. Not built. |
| Feeds that do not count a term's removal, to see what exact counts cost | 24.9 µs in the groups against 24.3, and 13% fewer bytes of feeds. **It was a wrong guess** that the entries of dead terms are a third of the work on terms. |
| Keeping a feed's column keys apart from their columns, a shorter loop for numbers of two bytes, and a memtable's counts without a push for each | Each function's samples changed by less than 10%, and an edit by less than the noise. Taken out. |

Only reasoned about: with up to some 24 groups, nearly every version has a row in each, so a partition could encode its columns once for all of them. By the profile that is at most 2 µs with 13 groups, and takes another layout of feeds.

## An epoch that brings a group nothing

The brief has every shard that an edit touches hold it durably. A group that no edit touches could do without its sync. But it would then owe records that only the partitions can make again, so the horizon would have to wait for what groups have synced,
and the proof before a poison epoch would need another bound. Before changing the model, we counted how often there is such a record, with `edit_cost 3000 N --groups 240 --editing E` over 400 epochs.

| Edits in an epoch | 1 | 2 | 3 | 5 | 10 | 30 |
| --- | --: | --: | --: | --: | --: | --: |
| Records that are empty, % | 44 | 20 | 10 | 2.4 | 0.0 | 0.0 |

An edit that changes the length of a field changes its total in every group. So from about 200 edits a second on, hardly any record is empty, and 1,000 nodes have forty times that at their capacity. **It was not built.**
Even without the totals, an epoch of 300 edits would bring each of 240 groups some 40 rows.

What sets that capacity is the cost of a record that is small. Among 135 nodes with 400 edits a second, on a real disk and without relays, the term nodes' samples were these:

| Calls for feeds and reports | Waiting and waking | The log, with its sync | Applying | Flushes |
| --: | --: | --: | --: | --: |
| 35% | 10% | 14% | 14% | 21% |

So leaving the sync out would save a seventh. To cost nearly nothing, a group would have to hear nothing of the epoch, and yet know that it holds all of it.

## Overlapping batches stay

They were to be deleted for having no gain and a story that failed. Both had been [mended](where-an-edit-waits.md#what-overlapping-batches-gain) by then, and the story passes with its first limit.
With only one batch under way, it has 28 of 40 pairs in different epochs, where 13 are allowed. The distant gateway is then in 41 of 81 epochs, and its median write takes 184 ms in place of 158.

## What stands in the way

An edit gives some 47 terms a new posting, even if it changes only a price. Each is inserted, flushed and merged three or four times, on each of three replicas, and each of those steps waits for a cache miss or three.
That follows from lists that carry their values, which is what makes searches cheap. To go much lower, either an edit must leave postings in place, or one replica must work for all three. [Both have a price](../storage/writing-less.md#not-built).
