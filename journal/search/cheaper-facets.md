# Cheaper facets at 400 million

> **In short.** Facets without a topic tag take 0.6 of their time in 0.10, with [planes](planes-of-copied-filters.md) and live masks, and those of any word 0.5. **The aim was half, and is missed.**
> Tallies by stretches gave a fifth, and each later change 2 to 7%. What is left is a list's first count, and filters on prices.

**The problem.** Facets were 40% of searches' CPU and most of the slowest hundredth. Three lists of 10 to 18 million postings did most of that.

All figures are of `search_cost` at 400 million, seed 8101, in thread CPU, in the `perf` profile, with one thread. Nine others' work shared the machine, and two runs of one build differed by up to 15%.
So pairs ran side by side where that is said, **but only once each.** Every run's 8,458 answers equal 0.10's.

## Each change by itself

| Mean, in µs, without topic tags | Searches | 0.10 | [Stretches](long-lists.md) | And planes | And packed codes |
| --- | --: | --: | --: | --: | --: |
| Any word, with a facet | 105 | 35,786 | 25,160 | 25,193 | 24,240 |
| One word | 151 | 10,232 | 8,371 | 7,136 | 6,793 |
| Of all facets, those with no filter | 256 | 5,529 | 3,632 | 3,649 | 3,501 |
| With a hot tag | 73 | 11,087 | 7,166 | 5,616 | 5,411 |
| With prices | 148 | 7,970 | 8,034 | 7,439 | 7,099 |
| All facets | 707 | 5,242 | 4,184 | 3,918 | 3,770 |
| Thousands of postings that they scanned | | 1,939 | 1,210 | 1,210 | 1,210 |
| No facet and no unmarked tag, as a control | 6,292 | 618 | 622 | 640 | 637 |
| All searches, with topic tags | 8,458 | 1,338 | 1,258 | 1,257 | 1,208 |
| Their p99 | | 12,853 | 13,017 | 13,140 | 12,085 |

Only the middle two ran side by side. The stretches' column has all other work since 0.10 too. **They take 20% off facets and 6% off all searches, and nothing off the p99,** since a word of a million postings
is seldom counted twice in a run.

**Packed codes.** The wanted codes of a block are packed by shuffles, and counted 512 at a time. A code that fills much of a block is counted by comparing. In a loop by itself, in ns for a posting:

| Wanted | 5% | 10% | 30% | 50% | 92% |
| --- | --- | --- | --- | --- | --- |
| Categories as of a common word | 0.14 → 0.18 | 0.18 → 0.18 | 0.36 → 0.24 | 0.49 → 0.30 | 0.57 → 0.43 |
| Nine in ten of one category | 0.13 → 0.21 | 0.20 → 0.25 | 0.56 → 0.25 | 0.93 → 0.26 | 2.12 → 0.27 |

That had a branch which picked up to six postings one by one. It was mispredicted, and without it the 5% took 0.15.

**Tests of codes** take two instructions fewer for 16 postings. The bounds of blocks are left unread if eight of them decide nothing, as they never do for a band of prices.
Sorted facets with prices went from 7,497 to 7,123 µs, side by side.

**Tallies that were missed.** Every filter on prices left a tally, and those pushed out the tallies of tags before they were used. Such a tally now gives way first.
Each tally also had its own list of deaths, which any search of the list copied: 1% of a facet, and of a sorted search with a tag. A stretch now has one list, so it keeps 15 tallies of 2,000 categories in place of 7,
and each lasts for 16,384 deaths in place of 2,048. By reckoning that is 105 seconds of the peak in place of 14. **No gain showed in this run of twelve seconds:** sorted facets scanned 1,044 thousand postings in place of 1,054.
It costs up to 256 KB more for a million postings that have tallies, and 16 KB less for each tally, from the same allowance.

**Memtables** were 28% of a facet at 10 million listings, and about 12% of one without prices at 400 million. Their keywords are now counted from the cached columns, and the misses for the epochs of their dead overlap.
At 10 million, side by side, 638 facets went from 689 to 653 µs, and those of one word from 1,070 to 990. The later build also had a cheaper join of topic tags. The cached columns keep their bound.

None of these changes touches a format, an edit or a merge. At 2 million listings, the tree with them and with live masks and impacts ran once beside the tree before, with equal answers.
A search of `many-tags` went from 255 to 239 µs, of `browsing` from 391 to 361, of `descriptions` from 231 to 233, and of a shop from 2,228 to 2,279. The shop's filtered facets went from 642 to 589.

## All together

0.10 ran beside a tree with all of this, and with live masks, impacts and the first join of topic tags. Facets went from 5,575 to 3,416 µs, those of any word from 38,206 to 19,214, and those of one word from 10,908 to 6,249.
Facets of all words went from 900 to 975, and those in a category from 1,805 to 1,815. The p99 of all searches went from 13.6 to 10.7 ms. The later build ran under a profiler.

## Not built

All but the last were judged on paper.

| Design | Why |
| --- | --- |
| A union's later word as its plain tally, less the postings that have an earlier word | Above 3% of the postings, every line of the codes is still read and packed. By the profile, 1.3 ns a posting would become 0.8. |
| A tally that keeps the mask which it counted, so that any search counts only its difference | The same, for a bit a posting. |
| Counts by the code of a price and the category | A filter on prices would add up rows. But it takes 2 MB for each list of a run, and 3 ns a posting to make, and the prices' codes must still be read for the two edges. Reckoned at 2 to 3% of all searches. |
| Keeping the exact prices of an edge's code | 1 search in 10 would find them. That is the memory which lean lists save. |
| Prefetching line by line, or into the second cache | A loop in C over 3 GB took 12.3 to 14.1 ns a line in every variant, and 13.0 as it is. **The guess that counting waits for memory was wrong:** on a shared core, its instructions take as long. |

## What stands in the way

- **A list's first count** reads nearly all of the live bitmap, 50 MB, whatever its length. So a word of half a million postings takes 7 ms the first time. A run of `search_cost` is mostly such first counts:
  they are 28% of a facet without prices, and with the first look-ups in copies 45% of one in a category. With `--served 60000`, facets took 2,863 µs in place of 3,564, side by side,
  and those over 6.4 ms were 0.45% of all searches in place of about 0.9%. That warms no tally.
- **A filter on prices** takes 1.3 to 1.5 ns a posting, and about 200 ns for each row of an edge, which is 20 to 50 ms for the longest lists. Reading their three bytes with checksums would take 0.3 ns, by the loop in C.
  No part is over 15%: packing, testing, verifying, counting and rows.
