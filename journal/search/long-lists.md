# Counting long lists, and what else was tried on them

> **In short.** The longest lists had no tallies, since their counts are cut into ranges. Now each stretch of a million postings has its own, and a copied filter is tested 64 postings at a time.
> At 100 million listings, facets of long lists take half of the time, and all searches 5 to 8% less. **The aim was half off all searches, and is missed.** Neither change has run at 400 million.

**The problem.** A search took the nodes [3.1 ms at 400 million](../scale/where-the-time-goes.md), where the aim is 1.5. Of that run's 2,503 profiles, the 27 that scanned over ten million postings did a third of the work,
and the 194 over a million did 56%. Facets did 41%, and topic tags 31%. A facet of a long list took about 6 ns for each posting, although [tallies](tallies-and-guesses.md) should have spared most.

**The cause.** A tally was of a whole list, and a count of over a million postings is cut into ranges. In twenty segments, that struck only the very commonest words. But [runs](../storage/runs-and-slabs.md) are far larger,
so a common word's lists were always cut, and never tallied. A tally was also dropped after 2,048 deaths, which by reckoning is under three seconds for a list of ten million.

## The limit

A throwaway C program read 512 MB on one core of the same crowded Xeon.

| | Limit | Measured before, in ns for a posting |
| --- | --- | --- |
| A line from memory, and with its checksum | 5.5 and 7.5 ns | |
| Counting codes of 2,000 categories | 0.74 ns | About 1.5 for the counting, and 3 to 5 for the whole facet of a common word |
| Who is alive, in a list of one row in 300 | 3.5 ns, since nearly every line of the live bitmap is read | About 10, in a facet of 16 to 20 |

So no loop is more than three times its limit, and only work that is skipped gains much.

## What was built

1. **A tally is of a stretch,** which is as long as a range. A long count is cut where stretches end, and by the work that is left. Replicas have different stretches, but the first ranges stay on the replica that cuts them,
   so a few searches should fill its tallies, and then no ranges are needed. A stretch's tally lasts for 2,048 deaths of its own.
2. **A copy of a filter is asked about a run of 64 seqs.** Where those lie close, the words of its bitmap are verified once and packed without their parity, so a seq takes no division.

```sh
search_cost DIR --listings 100000000 --seed 62 --searches 4000 --edits 100000 --check 0 --tight --keep --threads 3 --each FILE
```

That is one group of 13, in the `perf` profile, with its files in memory. `1578a5ae` and the new build ran side by side on four crowded cores, three times. All 4,278 answers were equal each time.
Runs by turns varied too much: in six pairs, the sorted searches, which this hardly touches, took 0.97 to 1.12 of their time, and all searches 0.92 to 1.07.

| Mean, in µs | Searches | Before | After |
| --- | --: | --- | --- |
| Facets that had scanned over a million postings | 13 | 23,031; 29,766; 27,650 | 11,945; 14,381; 15,193 |
| Other facets, without a topic tag | 363 | 1,048; 1,237; 1,211 | 1,016; 1,245; 1,187 |
| Sorted, without a facet or a topic tag | 2,331 | 395; 460; 453 | 383; 467; 437 |
| All, scaled to whole searches | 4,278 | 752; 888; 865 | 691; 846; 806 |
| Their p99 | | 5,624; 6,870; 6,684 | 4,991; 6,102; 6,276 |

| By itself | Gain |
| --- | --- |
| Stretches | Those 13 facets scanned 3.0 million postings each, in place of 6.2. In one run they took 18.9 ms in place of 31.6, with the two loops below that gained nothing. |
| Runs of 64 | The one long facet with a copied tag and no tally took 33 to 53 ms, in place of 47 to 85. In a profile, its test of the copy went from 6.7 ns a posting to 3.0. |

Sixty answers with a facet were also compared with the generator, by `--check 60 --class facet`, and were exact.
Searches of two round trips went from 87.4% to 87.5%. The run stands for ten seconds of a replica, so many counts in it are the first of their kind.

The new test of ranges fails if a list is one stretch, as before. The generated counts fail if a stretch may reach beyond its range, and the twin of the copy fails without its check of parity.

## What gained nothing

Each search with a topic tag, and each dear one, was repeated with every variant in one process, in a drawn order. Two variants that were the same differed by up to 2% in a large class.
A repeated facet finds its tally, so **this says nothing about facets.** That also spoilt the trial of a prefetch within the loop over the live bitmap.

| Tried | Result |
| --- | --- |
| Finding a seq in a block by SIMD, and reading neighbouring blocks as one stream ([the patch](long-lists.patch)) | 1,485 µs with both and 1,458 without, for 459 searches with a topic tag |
| Fetching a tag's list sooner, by taking a candidate for 4 to 16 fetched postings and a nominee for 16 or 64 candidates | From 6% less to 8% more, with up to 2.4 times the bytes |
| Testing sparse codes in one loop; a shortcut in the search among masks | Within 3% and 2%, for 87 dear scored searches |

**Wrong guesses.** That a word's map could spare most blocks when a tag's list is looked up in it: in a lean run, only a word that is in a sixteenth of the rows has one.
And that the search within a block was worth a tenth of a tagged search, as a profile at 40 million had it.

## What stands in the way

- **A filter on prices never comes again,** so its facet has no tally, and takes 4.5 ns for each posting. Tallies by bands of prices would still have every price's code read.
- **A word of middling length is counted too seldom** for a tally to last, and then streams the live bitmap. It would take deaths that are told by term, which is a change of the feeds' path.
- **A common word with a topic's tag** decodes nearly every block of the word, at 3.4 ns a posting, and takes a third round trip. Nine in ten within two trips needs those tags covered, which [adds over half to the lists](two-round-trips.md#a-topics-tag).
- **A score's bounds pair the highest frequency with the shortest text,** so every posting that repeats its word has its length read. Lucene's impacts would spare that, and are a change of format.
- Searches that scanned under a million postings did 44% of the work at 400 million, which is nearly the whole aim by itself. Their profile is flat.
