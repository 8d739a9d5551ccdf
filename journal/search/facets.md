# Facets, and what else a step spends

> **In short.** The first search counted facets from masks of its blocks, and numbered a facet's keywords once for all segments.
>
> **Replaced.** That search was the one of `2cfd397`. Facets are now counted from the codes beside the postings: see
> [driver-runs-the-pass.md](driver-runs-the-pass.md) and [counting-by-places.md](counting-by-places.md).

**The problem.** Searching the groups was 26% of the nodes' CPU at the main job, and its dearest searches set the p99. Facets
over common words were half of the dearest 1%. The aims were a counted posting at 2 or 3 ns, the mean down by a quarter, and
the p99 halved. **All three were missed: the mean fell by 12%, the p99 by 16%, and the dearest 1% by 22%.**

## Measured

`WORKLOAD=W cargo run --release -p epochal-search --example search_cost -- DIR 10000000 4 N`, with thin LTO and frame pointers,
and with a checksum of all answers added, which was the same before and after. The two builds differ only by this entry's
changes, before the sieve was cut into three modules. They ran side by side, twice, on a machine with several times as many
busy threads as cores. No cluster was timed, and nothing was run at 40 million listings.

| µs | Before | After |
| --- | --- | --- |
| `peak`, N = 40,000: mean | 375, 369 | **321, 336** |
| Median | 191, 186 | 173, 181 |
| p99 | 3,040, 2,934 | **2,418, 2,585** |
| Mean of the dearest 1% | 7,779, 7,555 | **5,744, 6,147** |
| Any word, with a facet | 7,028, 6,824 | 4,900, 5,193 |
| Others with a facet | 547, 538 | 451, 467 |
| All words, sorted | 234, 231 | 214, 223 |
| `browsing`, N = 8,000: mean | 864, 866 | **750, 718** |
| p99 | 7,824, 7,440 | 6,616, 5,823 |
| `long-searches`, N = 2,000: mean | 3,011, 3,150 | 2,911, 3,093 |
| Resident at `peak`, GB | 5.2, 5.3 | 5.2, 5.2 |

## What was built

- **Bystanders** (`search/group/sieve.rs`). A match that cannot enter the page, and that the values beside it decide, is counted
  from its block's masks and never becomes a candidate. The live docs say who is *sure* to be alive and who to be dead. Those in
  doubt become ordinary candidates, and so does everyone in a memtable or under a snapshot that is too old for the live docs.
  Nothing about which rows are alive is cached, so no epoch needs a special case.
- **Masks until the last moment** (`store/read/block.rs`). Earlier passes' matches are skipped by a mask too, and only the
  postings that are left become seqs and frequencies.
- **Global ordinals for a facet's keywords** (`store/read/global_ordinals.rs`). Buckets were spelled and merged in every part, which was
  8% of a faceted search. Now they are spelled once a step.
- **Fewer first copies.** A driver whose candidates must still meet a list in its own group copies a column only at its second
  use, as one whose candidates travel already did. So does a sort column, for a block of which few postings are left.
- **Misses are started earlier**, and into the second level of cache. One takes 230 to 280 ns on this machine, so looking 24
  items ahead could not get below 9 ns each. In a small test of long runs, 64 ahead into the second level took 7.

**What it costs.** Each part keeps two to four bytes for each distinct keyword of a column that has been faceted, at most 16 KB,
outside the cache's bound. The first large facet after the lending segment is merged away looks them all up again. Columns of
more than 8,192 keywords gain nothing. A step that counts bystanders takes about twice as many postings on the same budget.
A value that is not copied at its first use is copied by a later search.

## Not built

All of these were judged on paper.

| | Why |
| --- | --- |
| Masks of the living, kept beside the postings | A mask must be corrected by the deletes since it was made. The commonest words get a plain facet about once a second at each replica, and 60,000 rows die meanwhile. `search_cost` never moves its snapshot, so it would have shown a gain that a cluster does not get. |
| Counts kept for each segment | They need the same correction. Comparing a word's map with the live docs, 32 seqs at a time, would do it in perhaps a millisecond. But that serves only the two facets in five that have no filter, and not a union's second word: about 3% of the mean. It is the way to go if one-word facets matter most. |
| A dense array of ordinals by row | Only 150 of the 2,170 values that a search copies are for a facet, and nearly all copies are for lists so sparse that each posting would still be a miss. |
| Copying all of a row's columns while it is at hand | It triples the cost of a first use, and fills the cache that [was thrashing](cheaper-steps.md). |

## Wrong guesses

- **That a tight loop would cost 2 or 3 ns.** Asking the live docs alone takes about that on this machine. The plain facet of a word
  with 1.1 million postings went only from about 11 ms to 10, in runs that were not side by side. Much of the gain is in unions.
- **That the cache was still thrashing.** After 75,000 searches it was 50 to 80% full. Its misses were first copies, 17% of the time.
- **That few probes find their seq.** A SIMD search of a block that branched on a hit was slower than bisecting: words go together.
  Without the branch, no gain over bisecting could be measured. It stays because skipping shares it. **Probing is no cheaper.**
- **That bystanders in memtables would help.** They changed nothing that could be measured, and were taken out.

## How well the tests bite

Eighteen bugs were planted, and each failed a test: the doubtful taken as alive or as dead, the gone as alive, live docs used for too
old an epoch, a doubt at the wrong place, a former lender's numbers, a stranger given a number, a block's last skip lost, skips
ignored in a list of many terms, a missing value given a code, and eight ways of counting bystanders wrongly. One of those,
trusting a rounded filter, failed only the new `tests/facets.rs`.

## Left

The dearest searches, of 50 to 70 ms, are facets over two long words: the second still travels to the first and back, and then
has its rows read. Around the p99, a quarter of the time is first copies and a seventh is probing. No line of the profile has
more than 7%. A search decodes some 180 blocks for its probes, and only fewer candidates will change that.
