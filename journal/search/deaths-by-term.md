# Deaths by term

> **In short.** From cluster version 11, feeds name the terms of each version that they kill, so a list follows only its own dead.
> On a node that has served for a minute and a half, that takes **11%** off a search at 400 million, and 25% off the p99. In a cold run it takes only **3 to 6%**, where the study had 14%.
> It costs an edit 1 to 4 µs and 9% more bytes of feeds.

**The problem.** Liveness was 16% of all search CPU at 400 million. [Masks of live postings](live-postings-at-any-epoch.md) existed, but each list had to look for all of its run's dead,
which are some 400 for each of its own if it has a million postings. So only lists with one row in 1,024 had masks, only facets used them, and following the log cost about as much as it saved.

## The designs

| Design | Why not, or why |
| --- | --- |
| No format: take every kill of a feed for a suspect under each term that the feed mentions | A feed has tens to hundreds of kills, and each suspect costs a block. Reckoned, and not built. |
| No format: a map from each row to its long lists | One or two bytes a row, which is 400 to 800 MB a group, for 55 MB of masks. Reckoned. |
| Clear the bits while the epoch is applied | Applying would read a block of a mapped list for each death, and wait for the disk where memory is short. |
| Make all masks after each sweep and start | It is the same work, for lists that nobody counts too, and a new job to schedule. It would mainly have moved the cost out of `search_cost`'s sight. |
| **Feeds name the dead, applying appends them to a list's log, and its next search clears them** | Built. No segment changes, so it serves the data that users have. |

A name is three bytes of the term's hash. A collision only gives a list some suspects that it does not find. With two bytes, each list would have heard of as many strangers
as a list of 26,000 postings has dead of its own. The names have a section to themselves, so both layouts of terms serve unchanged, and applying never hashes a term for them.

All terms are named, tags too. Words alone would take a quarter of the bytes, but searches that browse are driven by tags, and both sides would have to agree on which fields count.

**The run's own log stays.** It serves the feeds of versions 9 and 10, and the few epochs between a list's first search and the start of its own log. Beside names it goes back 64 epochs.

**Masks are learnt by rent or buy.** A superblock is learnt once asking about its postings has cost half of asking about all. That replaced three thresholds, and lets a count to 1,000 use masks too.

## What it gains

The first commit by itself, side by side with the tree before it on two shared cores, at 400 million. Every answer's hash was that of 0.10.

| µs of CPU, in three rounds | Before | After |
| --- | --- | --- |
| Mean | 1,484, 1,415, 1,281 | 1,395, 1,375, 1,243 |
| Median | 466, 454, 424 | 482, 470, 434 |
| p99 | 16,455, 14,502, 13,218 | 13,936, 13,828, 12,224 |
| One word, facet | 10,840, 11,088, 9,026 | 9,795, 9,441, 8,147 |

**I had expected 10%, and the median got 3% worse.** Such a run stands for 13 seconds of a replica after 6 of warming, so it meets most lists for the first time, and the study's prototype had made their masks untimed.
Counters showed 47 million postings learnt, at 13 ns each, which was 6% of all CPU. A run lasts for about a thousand seconds, so a node pays a small part of that for each search.

With `--served 60000`, once, on a tree that had the round's other changes up to then. One binary ran twice side by side, with and without names. Other groups' passes were skipped, so these answers were not compared.

| | Without names | With names |
| --- | --: | --: |
| Mean, µs | 1,361 | 1,204 |
| Median | 429 | 408 |
| p99 | 14,062 | 10,568 |
| All words, facet | 976 | 803 |
| Any word, facet | 29,777 | 22,360 |
| One word, facet | 7,684 | 5,436 |
| No word, facet | 2,473 | 1,226 |
| *Wall time of liveness in all 8,000 searches, ms* | | |
| Following deaths | 524 | 173 |
| Reading masks | 89 | 72 |
| Learning | 573 | 146 |
| Asking the bitmap otherwise | 1,189 | 203 |
| Memtables | 142 | 85 |

That run has the searches of 94 seconds within the edits of 14, which flatters both sides, and the one without names more. Counts to 1,000 had 0.13 s of the gain, or about 1%.

**At 2 million it gains nothing, and may cost a little.** The first commit by itself, one cold pair each:

| Mean and median, µs | Before | After |
| --- | --- | --- |
| `many-tags` | 278, 194 | 288, 204 |
| `browsing` | 452, 256 | 455, 274 |
| `descriptions` | 285, 190 | 299, 204 |
| `shop` | 2,369, 371 | 2,312, 367 |

I suspected the counts to 1,000. But with the later commit, `many-tags` in two rounds had means of 260 and 269, against 271 and 267 where those never use masks, and 261 and 265 without names.
So the loss is within the noise there. The other workloads were not run again.

## What it costs

| | |
| --- | --- |
| An edit, on one replica of all 13 groups | 0.6 to 0.8 µs in the indexer. Applying took 0.3 to 1.6 µs more in the cold runs, and 3.1 more with many lists to tell. |
| Its feeds | 1,763 bytes became 1,917. In the small cluster of the `counts` test, all bytes between nodes rose by 14%. |
| A merge | Nothing, but its new lists have no masks. |
| A start | Likewise. To learn all 440 million postings of long lists would take searches about 5 s of CPU, by the figure above. |
| Memory | 52 MB a group after those 60,000 searches, with tallies, where it was 6. It is within half of the memtables' quota, and leaves a quarter of that to the others. |

## What else was tried

- **Charging a list for all its masks at once,** with a log that kept what they had taken in. By reckoning, a node would in time have had nothing left for tallies. Both now grow grant by grant.
- **Skipping the deaths before a list's first known superblock,** and looking for a sparse offset from where it is likely to be, took following from 158 to 122 ms a run. They were not timed apart.
- **Masks for a count to 1,000 only from 32 blocks on,** so that dense ones do without. At 400 million the mean was 973 µs for 964, and the median 384 for 387. It was dropped.
- **Learning faster.** A sparse list costs a line of the bitmap for each posting. A loop of nothing but prefetched reads took 8 to 11 ns a line here, into either level of cache, so 13 is near the limit.
- **A death's epoch beside each row of a memtable** was not built. At 10 million, liveness is 10% of the passes and memtables are under half of that, of which it might save a third.

## The risk

A term that a feed leaves out is now a dead document that is counted, and may be a hit. Before, it was only a wrong weight. The indexer names a term in the same two places that take it from its count.
`store/tests/store/liveness.rs` compares masks with a model under pins, flushes and merges, with feeds that name always, never and at times. The search crate's tests catch all seven bugs that are planted in the masks, the logs and the indexer.
