# A large epoch's timeline

> **In short.** On 32 cores a bulk of 99 MB holds other writes up for 0.5 to 0.85 s, and once did for 1.8 s. On four cores one of 39 MB still does for about 2 s.
> Beside eight streams of 5 MB the main job kept its limits with the data in memory, **and [missed them on the disk in three runs of four](#with-all-of-the-changes), twice by seconds.**

`bench/scenarios/timeline.py` sums up the nodes' traces. These are ms after the epoch was proposed, on 32 quiet cores with twelve nodes and 2 million listings, or with the three nodes of `huge_bulk_holds_up_other_writes.py`. Each is of one run.

| The epoch | Partitions begin | Have applied | Groups begin | Have applied | Have logged | Visible |
| --- | --: | --: | --: | --: | --: | --: |
| 5 MB beside the main job, at the median | 7 | 58 | 77 | 105 | 105 | 110 |
| 99 MB of listings | 17 | 318 | 388 | 590 | 506 | 590 |
| The same, with the data in memory | 31 | 287 | 393 | 469 | 416 | 470 |
| The slowest of six | 64 | 377 | 447 | 1,313 | 1,213 | 1,314 |
| 700,000 tiny documents | 8 | 415 | 439 | 730 | 667 | 731 |
| The same on four cores | 13 | 1,384 | 1,440 | 1,916 | 1,588 | 1,920 |

## One huge bulk

| Change | Outcome |
| --- | --- |
| A group applies its record where it lies, and a log writes it from there. Results are copied outside the lock that feeds need. A memtable does not take its size from one that a bulk has stretched. | Kept. These were timed only together with the next, on four cores of a busy machine: 3.9 and 4.2 s against 7.5 for the tiny documents. |
| [Touch the pages that the epoch will need while it is staged](prefaulting.patch) | **Lost.** The wait was 0.5 to 0.7 s with it and 0.7 without, and on four cores 2.2 to 2.4 s against 1.8. |
| A group notes that a huge record is unapplied before it begins to log it | Kept, and not timed by itself. In every run on the disk, applying ended about 100 ms after the log's sync, behind which that note's own syncs had queued. |

**A wrong guess.** On the busy machine, half of all samples were the kernel clearing new pages. The quiet one gained nothing by having that done beforehand.

**Deriving a bulk's rows and feeds before it is sealed was not built.** It would save the partitions' half or two thirds. But a split term's piece goes by a hash of the version's seq, and decides which groups get a row at all.
So feeds cannot be renumbered, and the leader would have to reserve seqs for each waiting bulk, seal those in order, and give each an epoch of its own. Groups would still take half a second on four cores.

## Eight streams

`feed.py streams 9000` has 21,600 edits a second. The limits are 50 ms for searches and 250 for edits.

| Twelve nodes | Searches' p99 | Edits' p50 / p99 | The feed beside them, and alone, in thousands a second |
| --- | --: | --: | --: |
| With the pause kept; data in memory | 46 | 136 / 246 | 93, 251 |
| The same on the disk, which took 650 MB a second | 84 | 168 / 334 | 58, 185 |
| And bulks wait for slow epochs, and flushes rest on a congested disk | 61 | 156 / 294 | 76, 201 |
| Three nodes, where only bulks wait | 78 | 198 / 361 | 63, 107 |

The host withheld ten cores from the run without any change, in which edits had a p99 of 3,300 ms, and four from the run of twelve nodes in which only bulks waited, which had 431. So neither change has a figure by itself.

**The pause.** The leader ends its pause once an epoch's worth is waiting, and counted the bulks that it was holding back. So it sealed two nearly empty epochs right after each bulk, and then could seal none until that was through.
Edits then waited for the bulk and for two more epochs. Beside light writes, heavy batches no longer count.

Two changes were made from these timelines, and were first run on a busy machine. There, by turns, the edits' p99 was 3,885 and 1,105 ms without them and 1,204 and 633 with, which is within its noise.

- **Rests go by the quickest epochs.** They went by the usual ones, which the feed's own flushes had made slow, so there were hardly any. A slow light epoch now calls for one too. The feed should lose up to a third.
- **The pause is at most 30 ms beside bulks,** unless the cluster's size calls for more. It follows the epochs' transit, which bulks took to its bound of 50 ms, and an edit waits for both.

The rests of flushes were not kept, since segments have meanwhile come to be sent by a thread of their own.

## With all of the changes

`fac70859` was the release build, and `b90e6d56`, from before the last three changes and [the turns at the disk](../writes/taking-turns-at-the-disk.md), had no LTO and no profile. So the difference is not that of those changes alone.
Each row is `run up; run load 2000000; feed.py streams 9000` on a new cluster of twelve nodes and 32 cores. The first had a machine of its own. The others were run because of it, in this order, on one whose host was busier.

| Commit | Data | Seed | Cores that the host withheld | Searches' p99 | Edits' p50 / p99 | The feed beside them, and alone, in thousands a second |
| --- | --- | --: | --: | --: | --: | --: |
| `fac70859` | On the disk | 61820 | 0.0 | 39 | 948 / **2,427** | 74, 165 |
| `fac70859` | On the disk | 61830 | 6.2 | **3,160** | 3,070 / **3,889** | 62, 100 |
| `b90e6d56` | On the disk | 61831 | 1.8 | **65** | 155 / **258** | 78, 141 |
| `fac70859` | In memory | 61832 | 0.9 | 44 | 94 / 179 | 88, 248 |
| `fac70859`, with traces | On the disk | 61833 | 0.8 | **57** | 126 / 227 | 80, 213 |
| `b90e6d56` | On the disk | 61834 | 0.3 | **74** | 179 / **325** | 81, 199 |
| `fac70859` | On the disk | 61835 | 0.3 | 47 | 117 / 199 | 85, 222 |

In the second row, 6,228 searches and 24,740 edits failed. None did in the others. `feed.py` does not print the referee's verdict, so these runs say nothing of the answers.

**The first row's cause is not known.** Its host was calm, its searches were quick, and it had no traces. Both slow runs were the first on a new machine, and their loads were slower too, so untouched memory or disk blocks are a guess.

The other two cases ran once each, on the first machine.

| `fac70859` | The bulk | The longest write beside it |
| --- | --- | --: |
| `feed.py huge`: 99 MB, on the first row's cluster | Whole, in 1.6 s | 0.76 s |
| `feed.py ngrams`: 10 MB, on three nodes of 4G with 100,000 listings | Whole, in 0.8 s, with at most 2.2 GiB resident in a node | 0.43 s |
