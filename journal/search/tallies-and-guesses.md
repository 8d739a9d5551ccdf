# Tallies, guesses, and what is left at 400 million

> **In short.** Together with [better prefetches](misses-at-true-size.md), these changes take 14% off a search at the mean and 15% at the p99, where half was needed. The cost is spread over
> thousands of cache misses of many kinds. A shop's searches are another matter: nine tenths of their cost was typos.
>
> **Since then.** A tally is of [one stretch of a list](long-lists.md).

[The results](../../results/a-group-at-400-million.md) have the method. **No change was timed by itself.** The crowded machine varied by a fifth, and the one quiet run was cut short by a time limit
that we had set too low, before it came to them. So the table has counts, and the classes that a change should touch, of which all gained 6 to 15% from the rest.

| Change | Why | What showed |
| --- | --- | --- |
| A long list keeps *tallies*: its counts under a condition, with the places of those who have died since | A posting never changes, so only the dead need counting | 30 of 541 facets without a topic tag scanned under half as much, and all of them a third less. Any-word facets went from 32.8 to 23.1 ms, and one-word ones from 14.5 to 11.4. |
| Ranges, and facets under a filter on columns, are counted by codes | In a lean segment they read a row for each match | Not in the main job |
| A tag drives a search only if it is far shorter than the word | A row costs as much as hundreds of covered postings | With the next two, rows for a topic tag fell from 12,369 to 4,932. Some sorted unions got dearer. |
| A pass guesses its final threshold | Otherwise some four times k matches enter the page | A third fewer rows for sorted searches of long lists. No gain in time could be told. |
| A group copies its own filters too, and tests a copy without listing the seqs | Probing its own list was 5% of the CPU | Lost in the noise |
| The first misses of twenty segments' lists are started together | A short list is a dozen misses in a row | No gain in time could be told. It takes 2% of the CPU itself. |

A tally of 2,000 categories takes 8 to 16 KB for each segment, out of the allowance of the live postings. A first count gains nothing, nor does a filter on prices that never comes again. The run stands for
twelve seconds of a replica at the peak, and used the seed that the work was tuned on. Tallies were not measured on another.

## Wrong guesses

- **That a few kinds of work made up the gap.** A search whose driver has under 300 postings takes 370 µs under a profiler, and no line but the prefetch of rows had over 3%.
- **That a range could guess as a whole pass does.** It took its eighth of the list for a sample of all, guessed too high, and ranked lists twice.
- **That files in memory could be put in huge pages afterwards.** The kernel still mapped them in small ones. Nodes have huge pages, so this instrument overstates their misses, by an unknown amount.

## A shop's searches

`search_cost --shop`, on the same group at `96afc268`, with 400 searches on a crowded machine. It is [only an estimate](../../bench/costs/README.md#search_cost).

| Kind | Mean, ms | Of the CPU |
| --- | --: | --: |
| A typo | 466 | 91% |
| As you type | 37 | 3% |
| A phrase as a boost, without fetching its documents | 9.3 | 2% |
| Filtered facets | 9.1 | 2% |
| A boost by popularity | 8.3 | 2% |
| All | 100 | |

**Half was the passes of typos.** A driver does not cover the rarer spellings of the other words, so no score had a useful bound, and every posting became a candidate.
Now every spelling that is rarer than the longest driver drives too, and first, so that a pass asks only about commoner words. By itself that took a typo's candidates from 576,890 to 4,499, its mean to 175 ms,
and the mean of all to 39. The machine was then less crowded, so that the other kinds took up to a quarter less too.

**Walks through dictionaries were 44 ms of the 100, and are not cured.** Each word takes one in each of some 23 parts of 13 groups. One merged list of words for each group would leave about four parts to walk,
for about 65 MB of its heap. That is reckoned, and not built.
