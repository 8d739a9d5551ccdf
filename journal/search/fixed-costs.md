# What a search pays whatever its lists

> **In short.** The present search had made small clusters dearer, mostly through their edits. Cached columns, shared fetches and profile-guided
> optimisation won some of that back.
>
> **Since then.** [Every release build](../request-path/the-release-build.md) is guided by a profile.

**The problem.** At 10 million listings on one machine, every workload [took more CPU](../../results/benchmarks.md#against-the-search-before-this-one-on-one-machine)
than on `2cfd397`, and at 12,000 searches a second many were refused. Nobody knew why. At 400 million, the same fixed costs were a quarter of a search.

**How it was measured.** Twelve real nodes with `--memory 2G` held 2 million listings, and took 3,000 searches and 7,200 edits a second through
one gateway in each zone, so that those were as busy as at the peak. Other work kept that machine two to six times overloaded. The same program
took from 1,150 to 2,400 µs for a search and its edits, by how often its threads slept and found their caches cold. So **only figures from the same
seconds can be compared.** The best way proved to be one cluster with a different program in each zone, and then the zones swapped. Even then,
a difference under 5% is noise.

## Why it had got dearer

| The nodes' cores, two clusters side by side | `2cfd397` | `1433a08` | Difference |
| --- | --: | --: | --: |
| 3,000 searches and 7,200 edits a second | 3.54 | 4.53 | 0.99 |
| The edits alone, a minute later | 2.42 | 3.12 | 0.70 |

**About 70% of the difference was the edits** (34% and 99% in [two later pairs](#what-is-left)), which [have their own entry](../writes/cost-of-an-edit.md). Some of the rest was that only the older program
had whole-program optimization. What a search had really lost was the cache of values beside the postings. Lists without codes, which are all of a
memtable's and the short ones of a segment, had a row read for every posting that was tested: a fifth of a step's time here, and 29% at 10 million.
The runs that raised the alarm also had 8 partitions, and so twice the fetches.

No fault was found behind the refusals, and that is not proof that there is none. Here searches failed only while the machine was at its most crowded,
and then on both programs, though more on the dearer. Those runs too had filled the machine. A full group now refuses searches,
where `2cfd397` queued them, and it too had missed the limit on the p99 by far.

| A search and its 2.4 edits on `1433a08` | µs |
| --- | --: |
| Applying, logging, flushing and merging the edits | 480 |
| Steps | 277 |
| HTTP, JSON, planning and merging, with the write to the client | 199 |
| Other system calls, of which the edits alone take about 90 | 123 |
| Decoding, dispatching and encoding calls | 97 |
| The runtime, and going to sleep | 77 |
| Reading and filtering 24 sources | 40 |
| All else | 40 |

These suspects were cleared, by their shares of all samples on `17ba7c6`. What the compiler inlined into a caller is not counted, so each is a little low.

| | |
| --- | --: |
| [Metering](../overload/metering-requests.md): accounts, costs and deadlines | 0.6% |
| Reading the clock | 0.4% |
| Sampling for hot terms | 0.5% |
| Timelines, and the groups' scheduler | 0.3% |
| Verified reads, with the cache misses that any read would have | 4.6% |

A search takes only two steps on average, so there were few messages left to remove but those of the fetch.

## What was changed

| Change | What it gave |
| --- | --- |
| Searches gather a memtable's columns beside its lists | About a tenth of the steps' CPU at 10 million |
| One call to each partition for a whole wave's pages | About 4% of a search, with 4 partitions. In the simulator, 0.5 calls for a page and not 2. |
| A full wave asks all three members for the watermark | Its round took 11.2 ms against 13.0 and 13.4 on the crowded machine, and 3.85 against 4.02 in a calm minute |
| Profile-guided optimization, `tools/pgo` | 10% and 12% of the CPU outside the kernel and the merges, in two runs against the `dist` profile |
| No allocation for a hit's one sort value, and fewer for a source; a row's columns read together | Under 1% each by the profile, and too little to measure |

**Cached columns** (`store/memtable/column_cache.rs`). At the peak a tenth of 10 million listings are in memtables, and the counting scan begins there.
To write signatures and codes beside a memtable's postings would make every edit dearer, for lists of which few are ever searched. So a search copies a block's
values once searches have read as many of its rows as it has. In `search_cost` at 10 million, 76% of the values wanted from memtables then came from copies, and
reading rows fell from 142 µs a search to 83, while probing, which did not change, went from 93 to 90. The cache that `2cfd397` had
[thrashed at 400 million](driver-runs-the-pass.md#considered-and-not-built). This one cannot, since a memtable does not grow with the collection.

**Joint fetches** (`gateway/read/joint_fetch.rs`). The fetches of a wave already [shared their packets](../scale/fewer-packets.md), but each was a call, with its route,
timer, snapshot and frames. The shared call is only a first attempt, and a read fetches whatever it lacks by itself. That keeps short replies, collected epochs
and accounts where they were. It also let connections drop their way of holding frames back.

**Profile-guided optimization** gave the most, since the profile is flat and the code is mostly cold when a message comes. The training is on `peak`, `browsing`
and `long-searches` with a seed of its own, and the gain was measured only on `peak`, so other traffic may gain less. It takes two builds, and is not the default.

## Considered, and not built

| | Why not |
| --- | --- |
| Searching at the last known epoch while the watermark's round is under way | It would hide the round. But one wave in ten would meet a new epoch and search again, and CPU is what is short. |
| Gathered columns for a segment's short lists too | Their rows are 18% of a step at 1.5 million, but the copies would need eviction, and memory that 400 million cannot spare. The gain was reckoned at 1.5% of all CPU. |
| Letting a wave's fetch leave as soon as its last search ends | It would seldom happen at 400 million, where searches outlast the gap, and that is where latency is tight. |

## Wrong guesses

- **That calls were a large part of the fetch.** Sharing them saved 4%, where 11% was expected. Calls that arrive in one packet are handled with warm caches.
- **That profile-guided optimization made things 10% slower.** `cluster down` kills the nodes, so only the launcher had written its counts, and all of a node was compiled as cold.
- **That gathering gained nothing, then 13%, then lost 18%.** Those were runs of `search_cost` side by side. The first had a profiler on one side only, and in the other two
  whichever was started first was the slower. Shares within one profile settled it.

## What is left

**On one machine the program still takes more CPU than `2cfd397`.** Both below are `dist` builds without profile guidance, the newer being `ff3e7df` with all of the above.
Their clusters held 1.5 million listings and ran at the same time, for 12 to 20 s a figure. No search failed.

| Workload | Searches and edits a second | The nodes' cores, `2cfd397` | Now | Ratio |
| --- | --- | --- | --- | --- |
| `peak`, twice | 3,000 and 7,200 | 2.99, 3.35 | 3.70, 4.27 | 1.24, 1.27 |
| Its edits alone, after each | 0 and 7,200 | 2.13, 2.04 | 2.83, 2.35 | 1.33, 1.15 |
| `browsing` | 2,000 and 4,800 | 2.79 | 3.20 | 1.15 |
| `long-searches` | 500 and 1,200 | 2.30 | 3.19 | 1.39 |

At this size lists are short and memtables small, so the new search gains least, and the edits are two thirds of the whole. Capacity at 10 million was not measured.

A search still waits for two waves, half of 5 ms each on average, and [shorter waves cost CPU](driver-runs-the-pass.md#at-400-million). Decoding a source takes 0.7 µs with the new codebooks, against 0.2 to 0.3 with FSST,
which is 1% of all CPU. A filter on a category bisects each segment's keywords, 0.4%. Nothing here was measured at 400 million.
