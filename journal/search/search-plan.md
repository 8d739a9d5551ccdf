# How a search is planned and run

> **In short.** In the first search, candidates made *trips* from the rarest word's group to the group of each other word in turn.
>
> **Replaced.** That search was the one of `2cfd397`. Trips are gone, and a driver's group runs its pass: see
> [driver-runs-the-pass.md](driver-runs-the-pass.md).

## The problem

At the peak a search may cost about 500 µs of CPU in all. Its terms are on different groups, a round trip costs as
much as probing thousands of postings, and each step may go to a different replica, whose segments differ.

## The choice

One mechanism serves every query (see the docs of `crates/search`). A query compiles to a formula over lists and
columns. The cheapest lists that hold every match drive in turn, their candidates visit the other lists' groups, and
the formula is evaluated with three values until the last group, which has the rows, returns only a harvest.

- **No round of statistics.** The gateway keeps 2 MB of rounded list lengths, which only ever choose a plan. The first
  visit to a list measures it exactly, and the weights travel on with the candidates. An unknown term is taken to be
  rare. If it is not, its group declines to drive, which costs one step.
- **Each trip is planned anew.** So a word without which no score can clear the bar becomes required, a pass that has
  lost hope is dropped, and counting ends as soon as one word's exact frequency is over the limit.
- **After counting, a pass ignores the earlier drivers.** A document that they hold too is scored too low, and the page
  keeps its better hit. That is not safe with `search_after`, which still probes them.
- **Counting a union sends the short lists' matches to the long ones**, up to 262,144 of them, each about once.
- **Common words are clipped.** The documents that repeat a word are also listed apart. A search with over 196,608
  postings to score goes through those first, and can then bound the word by one occurrence.
- **Buckets stay sorted bytes** until the last few are chosen.

These were reasoned about and not measured against their alternatives:

- **Cursors are ranges of seqs.** Blocks and rows differ between replicas. Seqs do not, so steps are stateless.
- **A keyword with `doc_values` is tested in its column**, unless its list is the rarest or is on the way.
- **"Any word" goes term by term**, and not through windows of all terms at once, which would take a round of steps for
  each window. Scored, the rarest goes first, to raise the bar.
- **A range of terms without `doc_values`** is expanded to at most 16,384 terms. Scanning dictionaries would have to
  be repeated in every step.
- **Scores are a fixed tree**, summed in double precision, with a logarithm from `libm`. Plans only ever drop zeros.

## Measured

`cargo run --release -p epochal-search --example search_cost -- DIR 10000000 4 10000` runs the benchmark's searches on
one thread, with messages encoded but not sent. The two sides below ran at the same time on a machine with twice as
many busy threads as cores, and at a quieter moment the second took 708 µs, so trust the counts first. The times
include the first of the gains in the groups' own code, which came in between.

| 10M listings, 4 groups | Share | Steps | Bytes | Mean µs |
| --- | --- | --- | --- | --- |
| All searches | | 5.0 → 2.4 | 24,990 → 19,620 | 1,570 → 1,106 |
| All words, sorted | 38% | 5.4 → 2.5 | 19,223 → 16,424 | 695 → 615 |
| All words, scored | 20% | 5.6 → 2.7 | 26,776 → 22,876 | 1,001 → 852 |
| One word | 18% | 3.4 → 1.5 | 14,160 → 10,757 | 1,645 → 1,238 |
| No word | 9% | 2.3 → 1.4 | 7,591 → 7,515 | 1,600 → 939 |
| Any word, sorted | 3% | 7.4 → 4.0 | 27,694 → 25,431 | 5,068 → 2,396 |
| Any word, scored | 2% | 15.2 → 7.5 | 195,246 → 106,046 | 6,234 → 3,944 |
| Any word, with a facet | 0.5% | 23.9 → 8.4 | 418,201 → 272,190 | 30,649 → 18,502 |
| Others with a facet | 9% | 4.6 → 2.2 | 30,103 → 23,374 | 2,517 → 1,636 |

The aim for "any word" was a third of the cost, and it came to between a half and two thirds. The remaining figures
are from a variant of that program, with flushed stores. It mostly ran each search under both settings, in random
order, after warming runs.

| Change | Searches | Without | With |
| --- | --- | --- | --- |
| Estimates, from an empty cache | all | 4.86 steps | 3.18 steps |
| Batches of 65,536 and not 32,768 | all | 3.07 steps, 707 µs | 2.69 steps, 712 µs |
| Buckets as bytes | with a facet | 2,941 µs | 2,176 µs |
| Long terms drive alone | any word, sorted | 1,441 µs | 1,208 µs |
| Clipping | the 1% that score most postings | 10.1 steps, 5.6 ms, p99 45 ms | 11.3 steps, 3.9 ms, p99 26 ms |
| Reordering passes as lengths come in | any of 12 words, empty cache | 86 steps, 105 ms | 48 steps, 30 ms |

A search takes 2.2 steps one after another, and 8 at the 99th percentile. With 60 groups and 2M listings it takes 2.5
steps, and with pages that start at 5,000 it also takes 2.5, and 2 ms. Any of 12 words, scored, went from 111 steps,
70 of them in sequence, to 65 and 25.

Whether candidates go by way of the gateway has [a file of its own](who-runs-the-probes.md).

## Wrong guesses

- **That each term's real highest frequency and shortest field would give tight bounds.** Any long list has a short
  document that repeats its word, so the bounds were 0.77 to 0.85 of the weight. Scored any-word searches went from
  2,516 to 2,462 µs. It was taken out, and led to clipping.
- **That clipping would help most scored searches.** From 32,768 postings on it gained 2%, for half a step more, and it
  does nothing for 12 words.
- **That testing column filters at the driver, by its rows, would pay.** It saved 23% of the bytes and cost 16% more time.
- **That rows read at the driver would keep enough scored candidates from moving.** Not reading them is 15% faster for
  the heaviest searches, for 5% more bytes. For sorted searches that screen is neutral and saves 12% of the bytes.
- **That a small first trip would pay when the driver is long.** 420 µs against 414, and more steps.
- **That remembering 2M matches would speed up large unions.** The difference was within the noise.
- **That planning and encoding were worth tuning.** They are 3% of an all-words search's profile.
- **That reading the most promising blocks first would save most rows.** The rows read for a page after counting fell
  only from 1,886 to 1,422 a search. It stays, for searches without words, whose median fell from 558 to 435 µs.
- **That a page could be sorted after every run.** For pages from 9,000 the worst of 100 searches took 421 ms. Sorting
  only when much is new brought that to 270 ms.

## How well the tests bite

The property tests run searches with estimates that are missing, of other epochs, and made up. Each of these planted
bugs failed them: a score bound that assumes frequency 1, a window off by one, keyword ties settled by their prefix,
clipping a word too early, low scores with `search_after`, believing an estimate of zero, keeping both hits of a
document, and leaving those who have a word just twice out of its repeaters.

## Not done

- Scored any-word searches took steps in proportion to their words times their groups: 50 words took 332 steps
  and 250 ms. They are now [gathered](gathering.md).
- A facet or an exact count over a disjunction that spans very many groups, with too many matches to remember and no
  column to tell them by, still takes steps in the square of the groups.
- A step looks up all the terms of its lists, so a list of many thousands of terms overruns the step's time.
