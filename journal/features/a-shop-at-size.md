# A shop's searches at size

> **In short.** Score functions are bounded by each part's values and by the postings' codes. A phrase or a short prefix reads only its best
> candidates. A fuzzy word skips through the dictionaries, and stops when it has enough words. Fuzzy words are still by far the dearest.

## The problem

At 400 million listings one fuzzy word took 3.4 s, and a boost by popularity 1.1 s. A phrase of two common words was refused, and so was a prefix of two
letters. Each did work in proportion to the index: every term of the field, every match, every document that has the words, every word with the prefix.

## Score functions

A function of a field has no bound of its own, so nothing could be skipped. But a part knows the range of each column, and that bounds a logarithm
closely. For a steeper function, the threshold over the best score of the words is a least factor, and that is a range of the codes that lie beside the postings.
One routine combines the functions, whether their filters are decided or not, so a bound and a score cannot drift apart.

`min_score` is a condition that holds a score. The property test found that a count and a page disagreed under an outer `boost`, which the count had
dropped as it wanted no scores. OpenSearch has that very fault. Here a boost counts in both.

## Phrases

The options were positions in the postings, a check on the document nodes, and reading fewer documents. The first makes every edit dearer, and the
second saves only a constant. Only the third does not grow with the index, so only that was built.

A phrase occurs no more often than its rarest word does in that text. That gives a bound from the postings alone, and candidates are read in the order of their
bounds. The bound is computed by the very arithmetic of the score. With a margin for rounding, all the titles of one length would tie just above the page, and would have to be read.

A count cannot be bounded so. In the generated titles about one in 13 of those with two words has them in a row, so a count to 10,000 reads some 130,000.

## Prefixes

A prefix can be listed, as its words, or checked in documents as a phrase is. Reading is cheap if the prefix is common, and listing if it has few words.

| Search as you type, 6 million listings | Mean CPU | p99 of CPU | p99 of latency |
| --- | --: | --: | --: |
| List up to 16,384 words | 33 ms | 339 ms | 80 ms |
| Read if there are over 512, for up to 21,000 documents; and look short lists up among the candidates | 10 ms | 73 ms | 139 ms |
| The same, but list once matches come too seldom to fill the page in 4,500 | 8 ms | 45 ms | 51 ms |

We guessed that listing was dear for its many lookups. Most of it was a probe that walked through all its candidates for each of thousands of short lists.
And we guessed 3 µs to read and check a document. It took about 10 from end to end, which is why the second row is slower to answer than the first.

## Fuzzy words

The rows of the table of edit distances are the states of a Levenshtein automaton, so they tell the next beginning that can match, and the walk seeks there.
A transducer for each segment would make steps cheaper, but would have to be built on every flush and merge, by clusters that never see a fuzzy word.
Instead a dictionary remembers the first eight bytes of each page that a seek has read, and readers sort a memtable's new terms as they need them.

The generated vocabulary is a hard case: nearly every string of syllables is a word. Words within one edit are found first, and the walk for two stops at enough.
What remains is that every one of those words is a long list, and a signature that is tested for ten words rules out little.

## The numbers

Six million listings in 11 groups, one copy, in one process on a crowded machine, at `5882ceb`. Each row is 200 searches of
`bench/referee/workloads/shop.toml` with the other kinds' weights at 0, sent one at a time with `"profile": true`. Cells are the mean and the p99.

| Kind | CPU at the replicas, ms | Steps | Postings scanned | Candidates moved | Documents read |
| --- | --- | --- | --- | --- | --- |
| The same words, plain | 0.4 / 4 | 2 / 7 | 24,000 / 348,000 | 215 / 2,900 | 0 |
| Popularity boost | 0.5 / 4 | 4 / 10 | 29,000 / 359,000 | 223 / 3,700 | 0 |
| Phrase boost | 1.1 / 17 | 7 / 38 | 50,000 / 773,000 | 1,100 / 10,000 | 61 / 500 |
| Filtered facets | 1.4 / 15 | 6 / 16 | 99,000 / 1,300,000 | 587 / 12,000 | 0 |
| As you type | 7.7 / 45 | 34 / 85 | 51,000 / 300,000 | 12,000 / 280,000 | 721 / 3,500 |
| Typo | 17 / 69 | 89 / 203 | 27,000 / 309,000 | 13,000 / 175,000 | 0 |
| Typo, `prefix_length` 0 and 50 expansions (40 searches) | 137 / 399 | 243 / 629 | 56,000 / 291,000 | 90,000 / 817,000 | 0 |

Facets took 2.7 ms until a `range` aggregation was counted by codes, and no longer by rows.

The whole workload, with edits, through that one gateway (`referee --workload shop.toml run --rate R`, for 15 or 20 s):

| Searches a second | p99, ms | Refused |
| --: | --- | --- |
| 300 | 62; 147 just after the load; 294 beside a compiler | None |
| 600 | 562 | 0.09% |
| 1,000 | 805 and 2,108 | 1.7% and 3.4% |

The node then used ten cores. What gave out was the gateway's lane for [expensive reads](../../docs/overload.md#expensive-requests), which has four steps under way at a time, and
which a typo among several words enters. So this workload needs a gateway for every 300 searches a second or fewer. We left the lane as it is, since it protects all other searches.

## What this does not show

**At 400 million the workload [missed its aim](../../results/cluster-sizes.md#400-million-listings-on-255-cores) by far,** and phrase boosts were as slow as typos, which the counts above did not foretell. Documents read are bounded by the page, and steps by the query. But facets scan every match, and a typo's candidates grow with
its lists until the count's limit and the threshold stop them. In proportion, a typo would move 900,000 candidates there, and the slowest in a hundred 12 million.
OpenSearch's default of 50 expansions would cost seven times that, which is why the workload asks for 10.
