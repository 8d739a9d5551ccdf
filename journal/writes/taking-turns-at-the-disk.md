# Taking turns at the disk, and what bounds a load

> **In short.** Edits were slow after a load because 24 merges kept a throttled disk at its limit. A group now merges a load's backlog in one lane, and the nodes of a disk take turns at it.
> In the minute after a load the edits' p99 fell from 308-698 ms to 174-290, in one run each. **A load of 10 million is no faster,** since it is bound by that disk's bytes, and **an edit's CPU is not halved.**

**The problem.** With 10 million listings on twelve nodes, [edits missed their limit](../../results/against-b2e1ba4.md#523f92b8) for a minute and a half after a load, and the load was only as fast as that of `b2e1ba4`.

**How it was measured.** The nodes logged each epoch's phases (`RUST_LOG=info,epochs=trace,epochal_store=debug`), which were laid beside `/sys/block/*/stat` and `/proc/stat`. The machine had 32 quiet cores. One program, built without
whole-program optimization, had a switch for each change. **Each figure is of one run.** Listings were read back, but no answers were compared with the oracle. The traffic is that of `RATES="8000 8000 8000" bench/scenarios/cpu-cost`, without its warm-ups.

## The timeline

This is the old behaviour, with 8,000 searches and 19,200 edits a second.

| Seconds after the load | Written, MB/s | Merges finished, MB | Idle cores | A group's log; sealing; applying a partition, p97 in ms | A batch, p50 and p97 |
| --: | --: | --: | --: | --- | --- |
| 0 | 402 | 0 | 8 | 145; 135; 62 | 272, 510 |
| 10 | 429 | 307 | 10 | 108; 121; 33 | 102, 305 |
| 20 | 886 | 8,452 | 7 | 43; 32; 51 | 109, 189 |
| 30 | 297 | 158 | 13 | 114; 112; 25 | 93, 225 |
| 40 | 296 | 0 | 15 | 126; 138; 26 | 93, 317 |
| 50 | 681 | 4,918 | 9 | 108; 133; 33 | 86, 277 |
| 60 | 645 | 4,518 | 10 | 9; 6; 9 | 26, 50 |

The virtual disk takes 800 MB a second or more for some ten seconds, and then 300 to 600 for a while, presumably until its host's cache has drained. The load leaves it in the second state. Merges [rested](a-congested-disk.md) only while syncs queued,
so as soon as the disk had recovered, they used up its credit again. Applying and reissues were not the cause.

## What was changed

- **[One lane, with its rests,](../storage/after-a-load.md)** for a minute after a load.
- **One thread of a node sends all segments to the disk,** 2 MiB at a time, flushes first. Writers go on meanwhile. A step used to be a sync, which also wrote the file's length and emptied the disk's cache.
- **The nodes of a disk take turns** at those steps and at freeing files, by a lock on a folder. [One step at a time in each node](a-congested-disk.md#options) had lost, since twelve were still in the queue.

| Windows of 19 s after the load | Edits' p50 / p99 before, ms | With all three | Searches' p99 before | With all three |
| --- | --- | --- | --: | --: |
| First | 267 / 698 | 60 / **290** | 48 | 16 |
| Second | 153 / 308 | 73 / 174 | 62 | 18 |
| Third | 128 / 408 | 32 / 181 | 38 | 14 |

So the first window still misses the limit of 250 ms. The merges also end later: 60,000 edits a second, straight after the third window, met their last ones and had a p99 of 325 ms.

The three were not run apart on a cluster. Turns were, in a small program on the same disk, with 24 threads that wrote and removed files in synced steps of 2 MiB, and twelve that each synced 64 KiB every 20 ms.

| | Written, MB/s | The small syncs' p50, p90 and p99, ms |
| --- | --: | --- |
| All at once | 1,726 | 23, 42, 66 |
| **In turns** | 1,210 | 1.5, 4.3, 7 |

On a busier machine with such a disk, the idle class of `ioprio` took that p99 only from 57 ms to 48, since the queue is in the device. Direct writes of 256 KiB gave 11, but would leave a new segment out of the page cache.

## What bounds a load

| Load | Listings a second | Bytes written for each | µs of CPU for each |
| --- | --: | --: | --: |
| 10 million, twelve nodes, the old behaviour | 127,579 | 5,203 | 138 |
| The same, with all changes | 126,342 | 5,370 | 132 |
| 5 million, with only the leader's change below | 159,271 | 4,714 | 120 |
| 5 million, with turns and a faster setting of Zstandard | 155,111 | 4,949 | 116 |
| The same on three nodes of 32G | 161,336 | 4,752 | 104 |
| 5 million, with turns and logs that are never compressed. It ran first, on memory that had never been touched. | 96,174 | 7,378 | 138 |

**It is the disk's bytes.** Every row comes to 660 to 770 MB a second, with 6 to 23 cores idle. In the first ten seconds, before the throttle, each of 16 clients had its 2,000 listings answered in about 102 ms, which is nearly 300,000 a second.
Three large nodes now load like twelve small ones. Each of their stores may have a full memtable, where four used to share one's room. That was not timed by itself.

**Where the cores are short, the leader held the load back too.** Hot terms are placed in a load's first seconds, and their documents are reissued throughout it. Those small batches passed for clients' light writes, so the load got only
[what delays an epoch by 60 ms](parallel-applying.md#a-budget-for-heavy-batches). Ordinary bulks also made the leader rest for each other. Reissues now say what they are. On six busy cores 1.2 million listings then loaded at 45,000 a second against 33,900.

| For fewer bytes | Outcome |
| --- | --- |
| Zstandard with a small table and long steps | Slices shrink 2.29 times at 381 MB a second, against 2.65 at 198. The load was no faster. Not kept. |
| Level 3 | Feeds shrink 1.70 times against 1.47, at half the speed. That is 5% of a load's bytes, for a tenth more CPU. Not kept. |
| A partition's log that refers to its staged slices | 12% of the bytes by reckoning, and one copy fewer to mend from. Not built. |

2.5 times the speed would allow 2.1 KB a listing on this disk, which is less than three replicas' segments take.

## An edit's CPU

60,000 edits a second took 183 µs each, against a budget of 97. These are percentages of sampled stacks, at 20,000 a second on a million listings and busy cores.

| Applying partitions | Flushes and merges | Calls, wake-ups and keepers | Logs; of which compressing | Applying groups | HTTP and gateway |
| --: | --: | --: | --- | --: | --: |
| 24 | 20 | 24 | 10.5; 4 | 7.5 | 7.5 |

No stage is left that is both large and needless. The old version's analysis is 1.9, the new one's about 2.6, the patch 0.9, decoding feeds 1.1, and the gateway's look at the keys 0.4. In `edit_cost` no line has 2%, and the largest are cache misses.
Half of an edit would go only if one replica derived or flushed for the others, which [gives up the check of one by another](../storage/writing-less.md#not-built).

## Wrong guesses

- **That reissues or a nearly full disk made the edits slow.** Reissues are held to 4% of the writes, and 46 GB were free.
- **That the leader's limit was why a large load leaves cores idle.** Without it the disk's throttle only comes sooner.
- **That compressing, at 17% of a load's CPU, costs more than it saves.**
