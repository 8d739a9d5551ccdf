# What a listings search needs

> **In short.** Postings have no positions, so a phrase is decided by reading its candidates' documents. Fuzzy words are looked up in every shard's
> dictionary, and sums are exact in any order.
>
> **Since then.** Folding [has a table of its own](every-code-point.md) in place of `deunicode`, and there are [many more analyzers](analyzers.md). The
> counts of steps are those of the first search. Phrases, prefixes, fuzzy words and score functions [now do bounded work](a-shop-at-size.md).

Analyzers, phrases, fuzzy words, scores that are not sums, aggregations of numbers, highlights and profiles. Two things
bound every choice: each answer stays exact at one epoch, and a search that uses none of this must not pay for it.

The counts below are from `"profile": true` on three processes, with 300,000 titles of ten words drawn by Zipf's law
from 176,500. Times are of a development build on a crowded machine, and show only proportions. Where an option has
no numbers, it was reasoned about and not built.

## Phrases without positions

Positions would add about a byte to every posting, and the main job's disk budget has no room.

| Option | Why, or why not |
| --- | --- |
| Check only the hits that reach the page | The total and the aggregations would be wrong. Counting to the usual 10,000 needs that many checked anyway, and under `must_not` or `should` an unchecked candidate has no simple bound. |
| Check at the partitions | Moves less, but needs a new message and puts analysis on the nodes that apply writes. The next step, if phrases matter. |
| **Decide the phrase first, at the gateway** | A search finds the documents with all its words, their one field is fetched by `Seq`, and the phrase becomes a list of versions with scores. Planning, passes and bars are untouched. |

The clauses that are required around a phrase narrow its candidates, since elsewhere its verdict does not matter.

| Words, by rank | Matches | Documents read | Steps, and for the words alone | Time |
| --- | --- | --- | --- | --- |
| 101st and 301st | 0 | 6 | 4, 2 | 1 ms |
| 11th and 31st | 53 | 495 | 15, 9 | 5 ms |
| 1st and 2nd | 3,425 | 24,981 | 67, 22 | 199 ms |
| The same, with a filter that keeps 5% | 188 | 1,261 | 66 | 84 ms |

The cost grows with the collection, and **a phrase is refused above 100,000 candidates**. With this distribution, the
two commonest words reach that at 1.2 million listings. That is the price of having no positions.

Candidates are asked for twice if there are over 500. A step that asks for 100,001 hits counts as expensive, and would
have put every phrase in the queue for long reads.

## Fuzzy words and prefixes

Terms are spread by hash, so neither can be found on one shard. Both use the expansion that ranges had. For a fuzzy
word the group filters its dictionary by an edit distance that reuses the rows of the previous term, and the gateway
keeps the likest. One took 14 steps and 77 ms, or 10 and 11 ms with a `prefix_length` of 1. Seeking past hopeless
beginnings, as an automaton would, was not tried. A prefix of one letter stands for thousands of terms, and
took 219 ms after another word; one of three letters took 5 ms.

Lucene weighs all the spellings as the commonest, and scores synonyms as one word with the sum of their frequencies.
So those weights are measured before the search. The bound of such a pooled score is loose on purpose: the sum of its
words' bounds is right in real numbers, but we could not show that it is after rounding.

## Sums that do not depend on the plan

Which step finds which match varies with the estimates and the replicas, and floating-point addition is not
associative, so a plain or a compensated sum could differ between equal requests. Each step keeps a 128-bit integer for
each power of two, and rounding happens once. Folding a `terms` aggregation at the gateway would have needed no change
to the groups, but moves every distinct value, and counts a document twice if two of its values share a bucket.

## Analysis

- `english` uses Porter's stemmer of 1980, not Snowball's successor to it. Ours is 130 lines.
- Folding uses `deunicode`, for Latin letters only, with a few exceptions where Lucene chooses otherwise.
- Booleans now have postings, since BM25 needs to know how many documents have each value.
- Columns kept each number once, which would have made the sum of `[5, 5]` five. They now keep repeats.

## What the comparison with OpenSearch found

[`testing/differential`](../../testing/differential/README.md). Its first 800 searches had 6 disagreements. Our wrong guesses:

- That a `boost` on a `function_score` multiplies its result. It reaches only the inner query.
- That `terms` and `range` always score 1. On a boolean, if they leave one value, they get BM25.
- That a phrase occurs once where it starts. With the synonyms `source` and `source code`, it occurs twice.
- That one word with synonyms is scored alike in any phrase. After a stop word, its synonyms are scored apart.
- That a fragment is measured from the middle of its first mark, as in Lucene. OpenSearch measures from the start.
  That, and keeping a number with the sentence before, took the searches with a fragment cut elsewhere from 45 in 424
  to 14 in 574.

Three disagreements were OpenSearch's own, which we knew because it contradicts itself: its total for `exists` leaves
out empty texts that it matches; with `track_total_hits` off it skips some of the best hits of a `dis_max`; and it
highlights a phrase rightly, except inside a `function_score`. The comparison works around each, and says so.

### Again, after the rewrite for speed

From `f0cdd49` on, 144,000 searches of up to 60,000 documents. We expected faults in the new planner and store, and found
none. Three were ours, all in the parser of queries and older than the rewrite. Each now has a test.

- A `bool` that asks for more clauses than it has was dropped, and its words were not highlighted.
- An empty fuzzy word found every keyword of one or two letters.
- A word with synonyms after a stop word was spared its `minimum_should_match`.

Two were OpenSearch's, and the comparison no longer sends them. Its phrase `the source code is` misses a title with those
words if `source` is a synonym of `source code`. And it puts a `float` of 3.3 in the range from 3.3 if the query matches
everything, but in the range below otherwise, as we always do. Two were the comparison's own, which had not seen an
index this large: it recounted at most 10,000 hits, and asked OpenSearch for at most 10,000 terms.
