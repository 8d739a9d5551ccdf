# Where covered values live

> **In short.** The values that a search filters and sorts by stayed in rows, and the first search kept a cache of them beside the postings.
>
> **Replaced.** That search was the one of `2cfd397`. The cache is gone, and long lists store codes: see
> [driver-runs-the-pass.md](driver-runs-the-pass.md).

**The problem.** A group filters, sorts, scores and counts by values that it *covers*. They were only in rows, one for
each version, shared by all of a group's terms. Reading one took three dependent cache misses (rank, deletes, record),
and that was the largest part of a search's profile. The dearest 1% of searches took a quarter of the time.

## The two ways

- **In rows.** One copy for each version and group, and a miss or two for each value read.
- **Inline**, beside each posting. A block's values are compared with SIMD, and a posting that fails a filter, cannot
  enter the page, or is only counted never has its row read (`search/group/sieve.rs`).

Inline values *on disk* were costed and not built. A listing has 44 postings in lists of more than one block. The five
columns need about 10 bytes, so that is some 440 bytes a listing, where 80 are to spare. Even one byte for each column
would be 220. So the inline side was built *in memory* (`store/read/inline.rs`): a block's values are copied from the
rows when a search first wants them, and a segment keeps up to 16 bytes of such copies for each of its rows.

## Measured

`cargo run --release -p epochal-search --example search_cost -- DIR 10000000 4 40000`: thread CPU time, gateway and
encoding included, after 80,000 other searches, over about 13 segments and a memtable, with 23% of the rows dead. "Rows"
is the same program with `Part::inline` returning `None`. The columns ran side by side, once, on a machine so busy that
two simultaneous runs of one program were seen to differ by half. The bytes do not depend on that.

| Benchmark's mix, µs | Before this work | Rows | Inline |
| --- | --- | --- | --- |
| Mean | 1,105 | 969 | **690** |
| Median | 418 | 360 | 359 |
| p99 | 11,616 | 10,152 | **5,237** |
| Mean of the dearest 1% | 29,252 | 25,537 | **12,519** |
| All words, sorted | 507 | 424 | 419 |
| All words, scored | 801 | 566 | 572 |
| One word | 1,178 | 1,119 | 676 |
| No word | 1,073 | 1,042 | 571 |
| Any word, sorted | 3,646 | 3,600 | 1,354 |
| Any word, with a facet | 19,032 | 17,246 | 10,959 |
| Others with a facet | 1,639 | 1,489 | 1,047 |
| Bytes sent | 24,794 | 24,308 | 19,257 |

The first column also lacks some changes to the planner. On a second mix, browsing (at most one word, always a facet,
4,000 searches after 8,000), rows took 4,788 µs in the mean and 64,373 at p99, and inline 2,865 and 28,225. The medians
were 1,033 and 1,109.

## The choice

Both: rows are the truth, and inline values a bounded cache over them. It pays for long lists, which set the tail, and
does nothing for the median. It costs up to 205 MB a node at 10M listings, or 82 bytes for each listing and replica, and
what its memtables keep. A new segment starts cold, and even after the warm-up a search still copied 1,411 values.
Columns with several values in a row, and candidates that come from another group, still use rows.

At 240 nodes a zone a group is one shard, and a row serves hardly more than one posting, so the cache matters less.
With `search_cost DIR 3000000 240 8000`, twice each by turns, on a quiet machine (10 million did not fit its 32 GiB):

| 240 groups, 3M listings | Rows | Inline |
| --- | --- | --- |
| Mean, µs | 198, 193 | **180, 186** |
| Median | **84, 81** | 94, 95 |
| p99 | 1,999, 1,954 | **1,567, 1,503** |
| Bytes sent | 14,044 | **11,129** |

It gains 6% in the mean where it gained 29%, and costs the median 15%. It stays, for the tail and the bytes, which are what
limit a large cluster.

## What else was changed

- **Live docs** (`segment/live_docs.rs`) answer "which row, and is it alive?" in one miss, for any fresh snapshot.
- **Dense terms' maps go by seq**, not by row, and hold small frequencies. A probe is one miss, and the disk grew by 2%.
- **Hits are built only for a step's winners**, and a table remembers where its searched terms are in all its segments.

The cache was later [made denser](cheaper-steps.md).

## Wrong guesses, and what is left

- **That a search could be made three times cheaper by this.** Once rows were gone, no part of the profile was above
  about a seventh. Most of a median search is a fixed cost for each of 14 parts, and moving and probing 6,000 candidates.
  Merged from 13 segments down to 3, which also dropped some dead rows, the same stores gave means of 613 µs against
  931, and 632 against 1,133 in a second pair (10,000 searches). That is the next gain, and its price is bytes written.
- **That values should be copied 4,096 at a time.** A search that reads only the best few blocks then paid for 32 times
  as many rows. They are now found in such chunks, and copied by the block.
- **That the example's allocator would not matter.** With the system's, a quarter of the profile was in `libc`.
- A page from 9,000 of every listing, sorted by a field, still takes about 180 ms.
