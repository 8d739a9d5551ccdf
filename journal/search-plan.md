# How a search is planned and run

## The problem

At the peak a search may cost about 500 µs of CPU in all. Its terms are on different groups, a round trip costs as
much as probing thousands of postings, and each step may go to a different replica, whose segments differ.

## The choice

One mechanism serves every query (see the docs of `crates/search`). A query compiles to a formula over lists and
columns. The cheapest lists that hold every match drive in turn, their candidates visit the other lists' groups, and
the formula is evaluated with three values until the last group, which has the rows, returns only a harvest.

These were reasoned about and not measured against their alternatives:

- **Cursors are ranges of seqs.** Blocks and rows differ between replicas. Seqs do not, so steps are stateless.
- **No statistics if they change nothing.** A group that has all the lists chooses the driver and weighs the score by
  itself. A keyword with `doc_values` is tested in its column, unless its list is the rarest or is on the way.
- **"Any word" goes term by term**, and not through windows of all terms at once, which would take a round of steps for
  each window. Unscored, the longest list goes first and never moves. Scored, the rarest goes first, to raise the bar.
  A scored search that must count everything runs as two searches, one in each order.
- **The gateway remembers up to 16,384 matches**, and later passes skip them. Probing every earlier driver instead
  takes steps in the square of the groups.
- **A range of terms without `doc_values`** is expanded to at most 16,384 terms. Scanning dictionaries would have to
  be repeated in every step.
- **Scores are a fixed tree**, summed in double precision, with a logarithm from `libm`. Plans only ever drop zeros.

## Measured

`cargo run --release -p epochal-search --example search_cost -- DIR 10000000 4 20000` runs the benchmark's searches on
one thread, with messages encoded but not sent, over flushed stores in which a fifth of the listings were edited. The
machine was busy with other work, and the same program's mean ranged from 721 to 1,065 µs, so trust the counts first.

| 10M listings, 4 groups | Share | Steps | Bytes | Mean µs | Median µs |
| --- | --- | --- | --- | --- | --- |
| All searches | | 4.9 | 23,456 | 721 | 248 |
| All words, sorted | 38% | 5.3 | 17,942 | 306 | 164 |
| All words, scored | 20% | 5.4 | 23,701 | 448 | 202 |
| One word | 18% | 3.2 | 12,395 | 716 | 340 |
| No word | 9% | 2.2 | 7,019 | 749 | 560 |
| Any word, sorted | 3% | 6.7 | 27,603 | 2,177 | 956 |
| Any word, scored | 2% | 12.8 | 151,792 | 2,376 | 835 |
| Any word, with a facet | 0.6% | 26.7 | 533,923 | 16,759 | 3,545 |
| Others with a facet | 9% | 4.6 | 27,647 | 1,227 | 264 |

At 1M listings a search took 3.7 steps, 3,608 bytes and 118 µs. A search at 10M probes about 11,900 postings and reads
about 6,100 rows, half of them for counting. Finding and reading rows is the largest cost in the profile.

Other traffic at 10M, in means: any of 12 words, scored, 104 steps and 39 ms; any of 300 words, sorted, 27 steps and
30 ms; every listing, sorted, 19 steps and 6 ms, or 227 ms for a page that starts at 9,000.

## Wrong guesses

- **That reading rows at the driver would cost more than moving hopeless candidates.** Side by side, the mean was
  1,026 µs with that screen and 1,006 µs without, which is noise, and it saves 12% of the bytes. It stays.
- **That reading the most promising blocks first would save most rows.** The rows read for a page after counting fell
  only from 1,886 to 1,422 a search. The median of searches without words fell from 558 to 435 µs, and the overall
  mean did not move. It stays, for those searches. The table is from before this change.
- **That a page could be sorted after every run.** For pages from 9,000 the worst of 100 searches took 421 ms. Sorting
  only when much is new brought that to 270 ms.

## How well the tests bite

Three planted bugs (a score bound that assumes frequency 1, a window off by one, keyword ties settled by their prefix)
each failed the property tests within a second.

## Not done

- Facets read a row for every match. Values inside the postings of long lists would make that a sequential scan.
- Document frequencies cached on the gateway could replace the round of statistics, which is about half of a typical
  search's steps. Exact ones for scoring could ride along with the candidates.
- A term that has not been probed is bounded by its full weight. Its highest frequency would give a tighter bound.
- A facet or an exact count over a disjunction that spans very many groups, with too many matches to remember and no
  column to tell them by, still takes steps in the square of the groups.
- A step looks up all the terms of its lists, so a list of many thousands of terms overruns the step's time.
