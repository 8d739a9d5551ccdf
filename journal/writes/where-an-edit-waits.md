# Where an edit waits

> **In short.** At 400 million listings, most of an edit's time was waiting that the protocol does not need: a relay, gateways that were in only every second epoch, and threads that had no core.
> Those are gone, with a fifth of the median and over a third of the bytes. **The p99 still missed its limit on starved hosts, and an edit's CPU and an epoch's fixed cost are hardly lower.**

**The problem.** At true size the edits [missed their limit at all times](../scale/the-peak-with-two-round-trips.md#what-got-worse).

## The chain

With a relay, an edit had twelve hops and three syncs in a row. The times are medians at 400 million listings on `c619ccb6`, from the nodes' traces of one run each, on hosts that took 30 of the 255 cores away.
A replica's step ends when a majority of every set has ended it.

| Step | Hops, syncs | Edits alone, ms | At the peak |
| --- | --- | --: | --: |
| Waiting for a batch | | About 50 | About 55 |
| Staging, proposing, and waiting for the seal | 3, 1 | 65 | 73 |
| Committing the epoch | 2, 1 | 12 | 26 |
| Its way to the partitions | 1 | 7 | 10 |
| Applying it there | | 28 | 36 |
| Digests, and feeds through the relay | 3 | 30 | 62 |
| Applying and logging it in the groups | 0, 1 | 16 | 13 |
| Reports through the relay | 2 | 23 | 26 |
| The notice, and the watermark's way to the gateway | 1 | | |
| **An edit, as its client timed it** | 12, 3 | **219** | **260** |

Medians do not add up, and the first row is half of the time between one gateway's batches. Three things stood out:

- **A gateway was in only every second epoch.** It had one batch under way until that was sealed. Epochs were 57 ms apart, and the batches of two gateways 94 and 118.
- **The relay** sends each feed twice, in a burst, through a document machine's tunnel. That tunnel took more CPU than applying did.
- **Threads waited for each other.** A partition applied on one niced thread, at 46 µs an edit, on a machine that was half idle. A group's helpers ran for half a core in all and waited for 17, and their caller waited for each to start.

## Trials on the rig

[The rig](../../bench/rig/README.md) got the same 54 nodes. These are of 2,000 searches and 20,000 edits a second with `stalls`, on 32 quiet cores, **with free syncs.** [Switches](where-an-edit-waits.patch) took turns within one run, three slots of 2 s each.

| | Edits' p50, p99, ms | Searches' p99 | Cores | Sent, MB/s | Packets a ms |
| --- | --- | --: | --: | --: | --: |
| As it was | 133, 214 | 39 | 16.7 | 239 | 107 |
| **No relay** | 114, 188 | 37 | 15.5 | 139 | 103 |
| That, with a pause of 50 ms | 116, 193 | 38 | 16.4 | 141 | 106 |
| Of 35 | 113, 188 | 40 | 17.2 | 146 | 121 |
| Of 25 | 104, 209 | 43 | 17.3 | 148 | 135 |

Each of the next was on in half of 16 slots, without a relay and with a pause of 35 ms. The figures are percentages, with a standard error of 3 to 5.

| | Edits' p50 | Their p99 | Searches' p99 | Cores | |
| --- | --: | --: | --: | --: | --- |
| Partitions at the normal priority | -7 | -8 | -8 | -4 | Kept, and the priority was deleted |
| A batch waits for its epoch at all three members, and asks again after 200 ms, not 40 | -11 | -10 | -7 | -2 | Kept |
| A late feed is asked of another zone after 10 ms, not 50 | -8 | +2 | +3 | +1 | Not kept |
| A batch leaves one usual staging before the seal, not two | +26 | +3 | +2 | -4 | Not kept |
| The leader waits for no regular | +8 | +2 | -5 | -4 | Not kept |

On twelve nodes with 10 million listings and more searches than the cores could bear, the normal priority took the edits from 367, 826 to 294, 583, in ten slots each. Searches were refused alike.
**What it costs searches just below capacity was not measured.** It [once helped them](../request-path/giving-way-to-searches.md), but together with niced merges, which now take only spare cores.

## Changes that came of the traces

These were made after the trials, and **were not timed alone on a cluster.**

| Change | Evidence |
| --- | --- |
| A gateway's next batch leaves when it is due, though the last is not sealed. It goes by the pace of its latest verdicts, and has at most three under way. | In the simulator, 16 of 40 pairs of writes at a quiet gateway are in different epochs, where 27 were. [Later stories](#what-overlapping-batches-gain) show more. At true size, two gateways' batches were then 59 ms apart. It doubles the slices where gateways had been in every second one. |
| A caller waits only for helpers that have begun, and a group needs 1 MiB for any. | At true size the groups no longer used helpers. |
| From version 10, about 560 edits make two chunks, and 850 three. | With 13 groups on one thread, `edit_cost` took 26.0 µs in the partitions for two chunks, and 24.4 for one, in one run each. |
| The pause is drawn out to 115 ms less the transit, not 140. | Reasoned: an edit took a fifth to a third longer than the two together. |
| Writes may take up to 2 s where refusing them has halved their rate, if that raises it again. | Two gateways on starved hosts refused 70% for a quarter of an hour. In the unit test, writes of 600 ms had 77% refused, and then none. **It was taken out again,** since it let a flood of writes in on slow disks: `the_backup_keeps_up_while_its_gateway_turns_writes_away` saw 9,304 refusals in place of 35,726. [Another rule](../overload/refusing-only-where-it-helps.md) has taken its place. |

## At true size again

The same cluster was restarted on a `perf` build with all but the last of those changes. These are single runs of 60,000 edits a second without searches. **They are not a fair pair:** the first was in the
merges after the load, and in the second, the hosts of all three replicas of one partition took up to half of their cores.

| | Before | After |
| --- | --: | --: |
| Sent for an edit, KB | 10.5 | **6.6** |
| A batch is sealed after, ms at the median | 77 | 60 |
| From the partitions' having applied to the groups' beginning | 30 | 30 |
| From the groups' having logged to the announcement | 23 | 1 |
| From the proposal to the announcement | 116 | 98 |
| An edit's p50 | 219 | **178** |
| **Its p99** | 350 | **440** |
| Cores of the document nodes' threads that apply, log and flush | 7.2 | 8.8 |

**So the limit is still missed there.** In the slow epochs, that one partition was behind by 100 to 270 ms. The run with searches was spoilt by a load machine that lost most of its cores.

## What an edit costs, and what stands in the way

`edit_cost 50000 120000 --editing 2000 --groups 13` gives 57 µs for an edit and replica: 25 in the partitions, 11 in the groups, and 21 for flushes and young merges. **The aim of several times less was missed.**
No function has 5%. With four groups, analysing both versions is 16%, the indexer and its feeds 21%, memtables 21% and flushes 17%.

Prefetching the ends of a feed's lists took a new listing from 17.3, 18.6 and 18.9 µs in the partitions to 15.0, 15.4 and 15.7, by turns. For edits it could not be told from the noise: 24.9 to 26.4 became 24.7 to 25.9.

An epoch of 54 nodes has about 1,300 calls, of which 540 stage slices and 180 read results. On the rig it costs some 60 ms of CPU, by the rows above. Its profile is flat too, and mostly cold caches and wake-ups.
Among 96 small term nodes with a relay, each took 0.5 ms and 5.7 changes of thread for an epoch, on four crowded cores. **An empty epoch is no cheaper than it was.**

| Only reasoned about | Why not |
| --- | --- |
| Groups sync every few epochs, since their records can be derived again from the partitions' logs | It would take most of a small node's wake-ups, and one of the three syncs. The horizon would have to stay behind what groups have logged, which is easy. But the proof that lets reads go on before a poison epoch needs a restarted replica's log to bound what it has reported. **This is the next design to try,** with a model first. |
| One relay in each zone stages for all gateways | It saves a third of the calls, and adds 12 ms. Shorter epochs for the same CPU would only win that back. |
| A report rides on the request for the next epoch | It saves a fifth of a small node's epoch, and a slow disk would then stop its fetching. |
| Members push their announcements, so that the notice can be 7 ms and not 15 | It takes another hundred replies for each epoch. |
| The members move to the document machines | At the peak an epoch took 26 ms to commit, against 12 without searches, since they wait behind steps. It needs a run at true size. |
| Words in feeds lose the bytes that name their field | About an eighth of the feeds, but every reader of a memtable's texts would have to put them back. |

### A second look, which found nothing large

These are single profiles of `1578a5ae` on crowded cores. No change came of them.

| Profile | What it showed |
| --- | --- |
| `edit_cost 300000 1200000 --editing 3400 --groups 13`, with stacks | 64 µs. Editing has 39%, applying 23% and flushes 32%. Half of those is numbering words, in a table so young that many words are new. |
| One real node with 600,000 listings and 8,000 edits a second, with free syncs | About 130 µs an edit, with HTTP and the coordinator. Workers have half, jobs a quarter and merges a quarter. No function but `memmove` has over 3.5%. |

**A false lead:** 15% of the first was page faults, over half of that in compacting memory for huge pages. But `edit_cost` gives freed pages back unless it is told not to, and a node keeps them.
What is left to gain is in doing less: an edit that changes a price still gives every term of its listing a new posting, which is applied, flushed and merged three or four times.

## After a load

This was not cured, and hardly measured. On twelve nodes with 10 million listings, the disk wrote 270 to 410 MB a second for the whole minute after a load, and at 16,000 searches a second that machine had no core to spare.
In a later run at 20,000, a partition applied an epoch in 11 ms at the median and 95 at the p99, and a sync of slices took 8 and 31. So the cores were the first limit there, and not the disk.

## Wrong guesses

- **That shorter epochs were the cure.** Halving the pause took a tenth off the median, and nothing off the p99.
- **That 54 nodes could share one disk.** The first trials had syncs of up to 0.8 s, and showed nothing.
- **That a second batch under way would gain nothing,** as [was reasoned before](../request-path/the-pace-of-epochs.md#batches-that-miss-their-epoch). That took a late batch for an accident, and at true size it is the rule.

## What overlapping batches gain

Their story counts the pairs of writes at a quiet gateway that land in different epochs. Its limit was once raised from a third to a half, and it then failed all the same.

A trace showed why. The second write left twice one staging before the seal, which was 2 to 4 ms. That is enough for a gateway that the leader waits for, and it waits for no quiet one. So the write missed about every second time.
Such a batch now leaves sooner by 15% of the time between epochs, and the story has its first limit again. A gateway that always has requests is not affected.

| In the simulator, with epochs of 50 ms | Pairs parted, of 40 | Epochs that a gateway 15 ms away is in, of about 80 | Its median write, ms |
| --- | --: | --: | --: |
| No overlap | 27 | 41 | 184 |
| Overlap | 21 | 80 | 158 |
| Sooner by 8% | 6 | 80 | 158 |
| **By 15%** | **5** | **80** | **158** |
| By 25% | 3 | 80 | 158 |

The last two columns are of a new story, which is the case of the true size. It has a second gateway that keeps the epochs coming. Each row is one seed, and none was timed on real nodes.
