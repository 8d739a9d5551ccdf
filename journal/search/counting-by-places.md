# Counting by places

> **In short.** A facet counts matches by their places in a block of 4,096 postings, with masks, and never decodes them. That took two fifths off such
> searches.

**The problem.** At 400 million listings, searches with a facet were a tenth of all searches and a quarter of the work, and nearly all of the
slowest. Counting a match took about 7 ns: its seq was decoded into a vector, looked up in the live bitmap, and compacted along with its code. A posting
that a signature left open cost some 60 ns, much of it in a dozen passes over vectors of candidates. The aim was a quarter of the CPU.
**That was missed. A search with a facet takes 0.6 of what it did, and their p99 is 0.4.**

## Measured

`CLASS=facet search_cost DIR 100000000 6 15000`, which is 1,462 searches. The two builds ran side by side on a machine with four times as many busy
threads as cores. Two runs of one build differed by up to 15% there. Only the later build had edits between its searches (`EDITS=2`, which kills
as large a share of the rows as the peak does at 400 million), so that it cannot gain by a snapshot that never moves.

| Mean, p99 and p99.9, in µs | `1433a08` | With this entry, `8e9d412` |
| --- | --- | --- |
| All with a facet | 5,522, 98,118, 410,458 | **3,349, 36,767, 201,336** |
| Any word, with a facet: the mean of 92 | 47,863 | 24,597 |
| The others: the mean | 2,678 | 1,922 |

A second pair of runs, with the ranking of `d8f8ad9` too, gave 4,131 and 2,517. The later build also has the [stages of a union](stages-of-a-union.md),
which spare the page of an any-word search, and the [copies of filters](copying-filters.md). Without edits, the checksums of all answers were
the same before and after the first three changes below. With edits, they were the same with the fourth and without.

## What was built

1. **A match is counted by its place in a superblock** (`store/read/counting.rs`). Liveness is a mask, and the codes of the postings in that mask go straight
   into an array of counts. No seq is made. The live bitmap now clears a row's bit as it dies, so only the dead need a second look, where
   before every posting did.
2. **A facet on the keyword that drives the search is read from the statistics,** if no row has two such keywords.
3. **A superblock waits for its probes whole** (`search/group/deferred.rs`). Only its open postings' seqs are taken out. The answers are written
   into the masks that the signatures left, and the same code then counts and ranks it. A round still takes one step to each group. It serves
   every count, not only a facet's. It saved 13% for all-word facets, and 0 to 5% for searches that count to 1,000.
4. **A segment remembers which postings of its longest lists are alive** (`segment/live_postings.rs`), with the epoch for which that is
   right, and logs its deletes. A search first clears the bits of those who have died since. It saved 12% of all facets' CPU with `EDITS=7`, which is four times the
   peak's share of deletes, and 19% for any-word ones. A search at an earlier epoch than the masks', as under a pin, does without them.
   It costs a bit a posting and 8 bytes for every 256 rows, out of an allowance of half the groups' memtables.

[facets.md](facets.md) had ruled out the fourth on paper, since 60,000 rows die each second. But few of those are in any one list, and a common word's map
tells which with one read. Following the log was 1% of the CPU of one-word facets.

## Not built, or not kept

| | Why |
| --- | --- |
| Counts kept for each segment and list | They would spare the codes too, which are now a sixth of a one-word facet, but only where there is no filter. The masks serve every filter. And the page must still be ranked. |
| Gathering the bitmap's words with AVX2 | It needs a choice of code at run time, and reads atomic words as plain ones. The masks spare the same work for the lists that matter. |
| Driving an exhaustive count by its words, and not by a shorter category | Tried. It moved 9% fewer candidates, and no gain in CPU could be measured. |

## Wrong guesses

- **That a tight loop would be four times as quick.** The first change alone took a quarter off, together with the stages. Testing a bit for each posting is still a dozen
  instructions, and on a core that is shared, that is 2 ns.
- **That candidates were dear because they were candidates.** For plain searches, most of their cost is decoding a block for each, once in the driver
  and once in the list that is probed, and a deferred superblock must do both too.

## How well the tests bite

`search/tests/counting.rs` repeats such searches over 24 epochs, with pins, splits, merges, and more deletes than a log holds. The store's model
checks the masks too, across restarts. Ten bugs are planted in `crates/search/planted`, and `TESTS=counting:: hunt` catches each. One, a facet
answered by the statistics although some rows have two keywords, got through until the test made that search in every round.

## Left

With its masks at hand, a one-word facet takes 2 to 2.7 ns a posting if it is sorted, 3.5 to 5 if it is scored, and 4.5 to 8 with a filter on the price,
whose two edge codes send one posting in 128 to its row. The rest is spread thinly: reading and counting codes, ranking, signatures, and probes
at 25 to 55 ns each. To halve it again, fewer postings must be visited, for example by ordering a segment's rows by category.
