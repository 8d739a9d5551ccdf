# Twelve nodes on one machine: where the time went

> **In short.** Where nodes share cores, they use batch scheduling, keep few segments, map them in huge pages, and ask a second replica only if the
> first is silent.
>
> **Since then.** These figures are of the first search. Epochs [are longer](../scale/fewer-packets.md#what-was-changed), rounds of the watermark
> [are spaced out](reads-in-waves.md) after all, and flushes [rest](../storage/writing-less.md#out-of-the-tail) in place of a random delay.

**The problem.** The first version spent about 2.8 ms of CPU for each search and its 2.4 edits at 10 million listings,
where the peak allows about 1.1. A profile of the running cluster put a third of that in searching the groups, a quarter
in the kernel, 14% in applying edits and 10% in the allocator. [Searching](../search/where-covered-values-live.md),
[planning](../search/search-plan.md) and [edits](../writes/cost-of-an-edit.md) have their own entries. This one has the rest.

**How far to trust the figures.** The 32-core machine is virtual, and its speed drifted by up to a factor of two within
minutes. A dependent read from memory took 330 to 550 ns on it. Only pairs that were alternated mean much, and none of
these is more than three pairs. [The benchmarks](../../results/benchmarks.md) have the one careful comparison.

## Settings, each alternated with the default

Six nodes on 8 cores, 4 million listings, 5,000 searches a second, 10 s a run, one machine for each row. The first pair
of each is left out, as it came straight after the load. The figures are cores in use, user and system together.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Batch scheduling, so that a waking thread does not preempt | 5.53, 5.15 | 4.75, 4.77 | Yes. Search p99 also fell, from 69 and 27 ms to 22 and 16. |
| A connection handles requests for 1.5 ms before it sends, not 0.25 | 5.03, 4.80 | 4.67, 4.79 | Yes, as 1 ms |
| Epochs every 3 ms whatever the load, not up to 25 ms | 5.35, 4.59 | 5.54, 5.31 | No. It halves an edit's p50 (21 to 10 ms), for up to 15% more CPU. |
| Epochs up to 60 ms | 5.55, 5.57 | 5.17, 5.03 | No. It doubles an edit's p50. |
| One worker thread a node, not two | 4.57, 4.55 | 3.99, 3.89 | No. It is cheapest, but p99 tripled and doubled. |
| Watermark rounds 2 ms apart, not 0.5 | 6.11, 5.37 | 5.64, 5.29 | No. It adds up to 2 ms to the median for little. |
| Let other tasks run before a connection flushes | 6.35, 5.84 | 5.82, 5.97 | No: noise. |

The losers were settings or a few lines, and were not committed.

## The larger changes

**Five segments, not twelve.** Each step looks its terms up in every segment, at a few cache misses each, so the merge
policy that wrote least was costing every search. On one thread, merging 13 segments into 3 cut a search from 931 to
613 µs, and from 1,133 to 632. In the cluster, at 10,000 searches a second, CPU went from 18.6 cores to 14.4 and 16.3,
and p99 from 35 ms to 13 and 12. That was not alternated, and the machine was getting faster at the time. The disk
wrote 230 MB/s at 16,000 searches a second and 370 at 21,000.

**A stack of freed blocks in front of mimalloc.** One instruction, following mimalloc's free list, was 7% of all CPU:
it uses a whole page before any freed block, so each allocation was a cache miss. glibc took 14% in all and tcmalloc
12%. jemalloc took about 5%, but needs `make` to build. With a last-in-first-out stack for each thread and size, the
allocator's share fell from 12% to about 5%. At 9,000 searches a second, p99 went from 72 and 47 ms to 45 and 38, and
CPU from 19.2 and 19.6 cores to 19.5 and 18.3. It is 130 lines of unsafe code for a modest gain, and should go if a
library does as well.

**Huge pages for segments.** Written in aligned steps of 2 MiB, a file is cached and mapped in huge pages. In a small
test a dependent read fell from 530 and 547 ns to between 325 and 346. It was not measured apart in the cluster.

**Hedging only past silence.** A request that was 20 ms late used to go to a second replica. Near capacity that adds
load just when there is too much. Now the replica is pinged first, and a second one is asked at 20 ms only if it is
silent, and at 80 ms if it is merely busy. **Flushes are staggered** at random, as all replicas otherwise reach their
limit in the same epoch. Both were reasoned from timelines, and not measured apart.

## Wrong guesses

- **That the disk would be the limit.** A first `dd` gave 218 MB/s, and formats were squeezed to fit. It was the cost of
  first touching a virtual disk's blocks: loading later wrote 670 MB/s.
- **That messages would cost more than intersections.** Sending and receiving are about 11% of the CPU. Waiting for
  memory inside searches is three times that.

## What is left, at 21,000 searches a second

Searching the groups 35%; system calls 22%; the gateway's HTTP, planning and sending 16%; applying edits 12%; fetching
documents 4%. (The second and third overlap.)

## `0c9b8cce` against `b2e1ba4`

This came before [the comparison of `523f92b8`](../../results/against-b2e1ba4.md#523f92b8), and had its method, but for three things: both programs had whole-program optimization, the seed was 40516, and 14,000 was not tried.
It showed no gain in capacity, a load at 0.63 times the speed, and 1.44 times the disk. All 19 verdicts were `ok`. The slow load led to [the work on a congested disk](../writes/a-congested-disk.md).

| Searches a second | Commit | Run | The nodes' cores | Search p50 / p99 / p99.9, ms | Edit p50 / p99, ms | Failed searches, edits | Disk afterwards, MiB | Limits |
| --: | --- | --: | --: | --- | --- | --- | --: | --- |
| 8,000 | `b2e1ba4` | 1 | 21.66 | 8.23 / 27.38 / 39.62 | 110.67 / **414.06** | 0; 0 | 18,812 | **missed** |
| 8,000 | `b2e1ba4` | 2 | 21.73 | 6.15 / 22.80 / 41.48 | 123.02 / **615.04** | 0; 0 | 18,211 | **missed** |
| 8,000 | `b2e1ba4` | 3 | 22.62 | 6.15 / 17.76 / 24.20 | 83.04 / 130.08 | 0; 0 | 19,378 | met |
| 8,000 | `0c9b8cce` | 1 | 21.53 | 4.92 / 23.56 / 36.23 | 99.23 / **855.02** | 0; 0 | 28,029 | **missed** |
| 8,000 | `0c9b8cce` | 2 | 22.13 | 5.46 / 22.44 / 32.37 | 69.85 / **570.88** | 0; 0 | 27,153 | **missed** |
| 8,000 | `0c9b8cce` | 3 | 21.97 | 3.64 / 16.52 / 24.84 | 60.23 / **324.16** | 0; 0 | 26,720 | **missed** |
| 12,000 | `b2e1ba4` | 1 | 22.47 | 14.80 / **87.49** / 227.74 | 105.94 / 249.90 | 0; 0 | 19,117 | **missed** |
| 12,000 | `b2e1ba4` | 2 | 22.49 | 8.43 / 32.67 / 72.60 | 84.55 / 181.56 | 0; 0 | 18,466 | met |
| 12,000 | `b2e1ba4` | 3 | 23.46 | 9.65 / 38.39 / 101.92 | 87.17 / 201.63 | 0; 0 | 18,398 | met |
| 12,000 | `0c9b8cce` | 1 | 23.57 | 10.14 / 41.47 / 97.22 | 68.30 / 218.73 | 0; 0 | 27,435 | met |
| 12,000 | `0c9b8cce` | 2 | 23.33 | 9.30 / 41.81 / 95.01 | 65.37 / 202.51 | 0; 0 | 29,132 | met |
| 12,000 | `0c9b8cce` | 3 | 23.63 | 8.74 / **86.21** / 150.58 | 60.87 / **363.22** | 0; 0 | 28,293 | **missed** |
| 16,000 | `b2e1ba4` | 1 | 24.83 | 40.70 / **250.08** / **347.56** | 215.50 / **376.23** | **28,821**; **240** | 19,158 | **missed** |
| 16,000 | `b2e1ba4` | 2 | 25.63 | 34.70 / **213.68** / **311.21** | 186.06 / **304.04** | **7,761**; 0 | 19,201 | **missed** |
| 16,000 | `b2e1ba4` | 3 | 26.40 | 33.25 / **193.47** / **272.44** | 191.05 / **292.43** | **2,262**; 0 | 19,216 | **missed** |
| 16,000 | `0c9b8cce` | 1 | 23.78 | 23.36 / **114.02** / 187.37 | 154.21 / **296.48** | 0; 0 | 28,525 | **missed** |
| 16,000 | `0c9b8cce` | 2 | 24.00 | 20.28 / **147.81** / **259.19** | 136.40 / **1,138.48** | 0; 0 | 28,071 | **missed** |
| 16,000 | `0c9b8cce` | 3 | 24.29 | 17.70 / **67.56** / 151.73 | 115.16 / 242.93 | 0; 0 | 26,983 | **missed** |
| 20,000 | `0c9b8cce` | 3 | 26.83 | 51.42 / **283.91** / **389.13** | 303.43 / **493.67** | **25,431**; **6,210** | 29,950 | **missed** |

| Runs 1, 2 and 3 | `b2e1ba4` | `0c9b8cce` |
| --- | --- | --- |
| Listings loaded a second | 144,003; 155,988; 152,506 | 98,118; 96,088; 92,929 |
| The whole run, s | 158; 152; 154 | 193; 194; 221 |
| The cores' wait for the host, s | 88; 8; 3 | 20; 14; 5 |

- **At 8,000 the edits' p99 missed its limit in every run of `0c9b8cce`,** and in two of `b2e1ba4`. That measurement began 20 s after the load, whose merges are a likely cause. This was not checked.
- The first run of `b2e1ba4` waited longest for the host, and is its only miss at 12,000. The miss of `0c9b8cce` there was on a quiet host. Its cause is not known, nor is that of the edits' 1,138 ms at 16,000.
- Disk is the whole cluster's folder, with its logs and any merge under way, within two minutes of the load. It is not the size that the data settles at. The ratio of 1.44 is of the medians after 8,000.

The next comparison was meant to have whole-program optimization too. With the two builds side by side on 32 idle cores, `b2e1ba4` took 9 min 51 s. `f7b42486` was stopped after 14 minutes, when its last crate had not begun.
Without that optimization and without line tables, both were built within three and a half minutes. Which crate takes so long was not found out.
