# A shop's dearest kinds of request

> **In short.** Phrases, scripts, typos, facets and nearest-first each lost a cause of their cost, with no change to any format. [The aim of half OpenSearch's CPU is still missed](../../results/storefront.md).
> [A later entry](cliffs-of-a-shop.md) goes on from here.

**The problem.** At a million products, seven of [a shop's kinds of request](../../bench/storefront/README.md) took over 1.5 times OpenSearch's CPU. We profiled the worst, cured what led, and went on.

## What changed

The figures are CPU for a request at a million products, in ms, with the same requests before and after. The machine had two to five times as many runnable threads as cores, and a figure moved by half from one minute to the next.

| Cause | Cure | Before and after |
| --- | --- | --- |
| A count made a candidate of every posting that had a phrase's words | The phrase is one more test of a whole window (`search/group/deferred.rs`). Fixed words are matched by intersecting their starts, and rows of positions are gathered together. | Common phrase with a facet: 38, 28. Phrase in description: 41, 33. |
| A script was interpreted for each match | One that only calculates becomes a formula (`script/formula.rs`) | Score: 16.6, 12.6. Sort: 7.7, 6.1. Filter: 7.0, 4.7. |
| Many words have the right letters in the wrong order | A second sketch, of pairs of neighbours (`segment/letters.rs`) | Wildcard in title: 16.5, 7.3. Fuzzy title: 10.1, 9.1. |
| Each tree of a multi-select tested the same filter, and took every column for an array | Trees share their filters, and single values go a shorter way | A whole page: 43, 34. Multi-select: 8.4, 6.6. |
| Nearest-first read eight bytes of every row to test its latitude | A copy of the highest seven bits, which any narrow range of a wide column uses (`Cells::places_near`) | 40, 20 |
| Each bucket's `top_hits` was a search | One search for the best 256 serves most buckets | 14.4, 15.2: no gain could be seen |
| Lengths were read for absent words, and tie-breakers for hits that had lost already | Neither is | Too small to see here |

## Options that were not built

| Option | Why not |
| --- | --- |
| Positions beside the postings of common words, in memory | It is the only way to match Lucene on "of the", but takes some 140 MB for a million products. On disk it would be a new format. |
| A `_forcemerge` that merges | OpenSearch is measured with one segment, and each group has five. Typos and prefixes would gain, but a shop that is edited never has one segment. |
| Cells of points as terms | It takes bytes in every index, and nearest-first already had the best ratio but two. Bounds on blocks tell nothing, since a block's points are anywhere. |
| A slower scrub | An idle server with 100,000 products takes 5% of a core, about half of it for the scrub, which is 5 to 10% of a cheap kind's figure. But its pace is [a promise](../../docs/limits.md#limits-of-the-design). |
| A deep page as a short read | It runs off the workers, which costs a quarter of its CPU. That guards other searches. |
| Cheaper bulks | The profile has no peak: zeroing pages leads, with 12%. |

## Wrong turns

**A wrong answer was on `main` for half an hour.** A phrase's frequency travels as the bits of an `f32`, and Rust's empty sum is -0.0. So a phrase with a slop matched short texts that only had its words.
The naive evaluator has no slop, and only the differential test saw it, which had not been run before the change was merged. An API test now covers it.

**A second one passed 20,000 random searches and every comparison of the benchmark,** and a tester found it. To spare probes, a decided match's words were given the frequency 1. Beside another phrase or an unprobed word,
that 1 then bounded the phrase's score, and texts that had the phrase twice were lost from the page. The recorded runs are from before its fix.

Data that was moved with `mv` lost its huge pages. Twice the machine evicted the server's files, and requests took up to a hundred times the CPU. The last runs locked them in memory.
