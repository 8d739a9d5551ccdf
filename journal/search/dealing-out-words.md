# Dealing the commonest words out before any search

> **In short.** While an index is still small, its commonest words are dealt out among the groups by the work that their searches are expected to be,
> since moving them later takes hours.

**The problem.** At 400 million listings in 15 groups, the busiest machine had 1.7 to 1.9 times the mean CPU, and it was the one that refused
searches at the peak. The limit is 1.3. The cluster already moved terms off a group whose steps had to wait, but moving a word of 30 million
postings means reissuing 30 million documents, which takes hours. And a shop that is loaded in nine minutes has seen no search by then.

## What a word's searches cost

A scratch copy of `search_cost` wrote out the CPU of every step with its term, for 40,000 searches of `peak.toml` on 100 million listings.

| Words in so many of the listings | How many | Their share of the work | For each 1% of listings |
| --- | --: | --: | --: |
| Over 8% | 3 | 15% | 0.42% |
| 4 to 8% | 6 | 9% | 0.26% |
| 2 to 4% | 14 | 7% | 0.19% |
| 1 to 2% | 32 | 8% | 0.17% |
| 0.3 to 1% | 271 | 14% | 0.10% |
| Rarer | | 31% | 0.03% |
| Categories, and tags | | 9%, and 8% | |

One of 15 groups should have 6.7%, and the commonest word alone has 6%. So the unevenness is that of a dozen words, and **a word's work goes with
about the 1.5th power of its documents.** That is no accident of the generator. The first power is the length of the list. People also search for the
words that people write, which would make it 2, but a search is driven by its rarest word. Nothing of the kind holds for keywords: the fourth commonest
tag is hardly ever searched for.

The same trace shows why pieces are cheap. Even the commonest word drives only 0.3% of the searches.

## The designs

Each was run through the real advice, on samples of the generator's listings, 40 times with other hashes. Its placements were then charged with the traced
work, with the part that grows with a list scaled up to the 5.2 ms that was measured at 400 million. The figures are the busiest group's searching over the mean,
as the median and the worst tenth, and in brackets the steps that pieces add to a search.

| | 4 groups | 8 groups | 15 groups | 30 groups |
| --- | --- | --- | --- | --- |
| Before: only writes decide | 1.15, 1.30 (0.06) | 1.29, 1.54 (0.06) | **1.61, 1.98** (0.06) | 2.13, 2.66 (0.08) |
| Each word to the idlest groups, in no more pieces than its writes need | 1.06, 1.11 (0.09) | 1.12, 1.16 (0.10) | 1.21, 1.31 (0.12) | 1.40, 1.56 (0.15) |
| Only the longest 8, in up to 4 pieces | 1.05, 1.09 (0.14) | 1.11, 1.16 (0.21) | 1.20, 1.30 (0.30) | 1.36, 1.51 (0.37) |
| Heavy words in up to 15 pieces | 1.06, 1.11 (0.25) | 1.11, 1.17 (0.73) | 1.23, 1.32 (1.93) | 1.32, 1.40 (1.99) |
| **To the idlest groups, in pieces of at most 0.4 of a group's work** | 1.06, 1.11 (0.09) | 1.12, 1.16 (0.10) | **1.22, 1.30** (0.15) | 1.32, 1.40 (0.26) |
| The same with a power of 1.25 | 1.08, 1.14 | 1.14, 1.20 | 1.21, 1.35 | 1.39, 1.50 |
| The same with a power of 2 | 1.07, 1.12 | 1.13, 1.19 | 1.23, 1.34 | 1.32, 1.50 |

The first row agrees with what the machines showed. The last two say that the power hardly matters, so little is fitted to this workload. All rows are settings of
`heat/advice/forecast.rs`, so no loser has a commit of its own.

If anything, the figures are too high: two halves of the trace differ by enough to give each of 15 groups an error of 7%, which alone makes the busiest 1.12. And a machine also
applies edits, which are even. **They are a model, though, and no cluster of that size had run this when it was written.**

## What was built

- **A forecast,** from the sample of documents that was taken anyway. It places about nine words at 15 groups, and at 4 hardly one that the writes would have left alone. It is
  followed only while an index has under 4 million versions, or for its first 16,000 samples, and has seen no searches. On a real load all were placed within two seconds.
- **Any later placement of such a word goes by the forecast too.** Before, the commonest word's three pieces went to whichever two groups had idle shards.
- **A word stays when writes cease.** Sending it home would have reissued a sixth of the catalogue to make things worse.
- **A large index tolerates a tenth more writes on a shard.** In a load of 60 s, chance in the samples placed one more tag every 10 s. At 400 million each of those
  would reissue tens of millions of documents, all through the peak.
- **The sweep keeps up with a load.** Its batches were 250 documents, and it rests three times as long as one takes, so among bulks it moved a few hundred a second.
  They now grow until they are 4% of the writes.

## Not built

- **More pieces as a list grows,** so that a small collection has none. The pieces turned out to cost a tenth of a step.
- **A forecast when the number of groups changes.** Every document is reissued then anyway, so it would be free. Today the placements that suited the old groups
  are kept, and searches must correct them.

With 240 groups, the model's busiest group goes from over 7 times the mean to 4.5, for half a step more. Four pieces are too few there.
