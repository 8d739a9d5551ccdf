# Differences from OpenSearch that looked like wrong counts, and the order of ties

> **In short.** Each of the counts that differed here was OpenSearch's fault, as it showed by disagreeing with itself. Ties stay newest first, since its order would double the work of a category page.
> The three differences in a shop's requests come from ties, nested objects and segments.

## Counts inside aggregations

**The problem.** One run of [the comparison](../../testing/differential/README.md) had shown another count in a `filter` aggregation than OpenSearch's, and
nobody had made sure why. A wrong count would be the worst kind of bug, so we ran 96,000 more searches from eight seeds. Seventeen differed, and eleven of those in counts or buckets.

**How we told who was wrong.** Agreement between two servers proves little about a third case, so each time we asked OpenSearch the same question in another way.

| What differed | Times | The other way | Verdict |
| --- | --: | --- | --- |
| Buckets two levels inside the `missing` of an unmapped field | 8 | `filter` with `match_all`, which has the same documents | OpenSearch then agreed with us. Before, it had put documents inside a bucket whose own count was 0. |
| A `date_histogram` of no matches, to which it gave one empty bucket | 3 | With `search.max_aggregation_rewrite_filters` at 0 | It then agreed with us. |
| No highlight for a `wildcard` without `*` or `?` | 1 | Without the phrase beside it, or with a `?` | It then marked the word, as we do. |
| Both refused a query string, in other words | 3 | | The generator had taken `AND` from a licence for a word. |
| We refused five phrase prefixes of 1,000 expansions each | 2 | | That is our documented limit. |

Our first guess for the eight was the short cut of the second row, since most had a `date_histogram`. Turning it off changed none of them. OpenSearch's source
then showed the cause: for an unmapped field, `missing` tells the aggregations inside it that they will never be asked for anything, and some then keep one set of buckets for all their parents.

**The count in the `filter`** was most likely ours, and has been right since `57056fc`: inside a filter, boosts were dropped before a query string's `minimum_should_match` was applied.
The request was not kept, and a seed names a run only until the repository's prose changes, so it cannot be replayed. But none of the 96,000 differed in a filter's own count.

## With all the new features

[Another 139,000 searches](../../testing/differential/README.md#the-last-runs) found two mistakes of ours in new code, and two more differences that looked like wrong answers.

- **A `cardinality` of 10, where OpenSearch said 27.** The search had a `min_score` and 22 hits, so 27 was impossible, and its own `terms` gave 10 buckets.
- **A lower score for `only t` with a `slop`.** OpenSearch scores `["did the", "only takes the"]` above the same values in the other order, and we do not. Lucene's cursor for the second word
  comes from the earlier value, and so meets the occurrence twice. Within one value we copy that, and agree.

Two answers were wrong without the comparison seeing it, since it never asked: `docvalue_fields` left out `_id`, which is all that Magento reads of a hit, and the keys inside a `flat_object`.
The first was found by sending such a request to both servers by hand, and the second by a YAML test.

## Ties

Four of OpenSearch's YAML tests fail only because they expect hits with equal scores to come oldest first. Ours come newest first, since a pass counts from the
newest postings and ranks those as it goes. Queries that give every match one score could be sorted by `_doc` with a few lines at the gateway, so we measured that,
on 3 million documents in one process of a debug build (medians of 15, from `profile`):

| Query | Newest first | Oldest first |
| --- | --: | --: |
| `match_all` | 288 µs | 399 µs |
| A keyword | 181 µs | 370 µs |
| A range | 496 µs | 979 µs |
| Two filters | 536 µs | 912 µs |
| Three keywords and a range | 3,198 µs | 5,245 µs |

That is 1.4 to 2 times the work for every category page, to copy an order that OpenSearch does not promise and that its own merges change. We kept ours, and those tests fail.
Reordering ties only when all the matches fit on one page would have passed them for nothing, but the order would then depend on `size`.

## A shop's requests

**The problem.** [The benchmark of a shop](../../bench/storefront/README.md) failed with `--seed 2`, because three kinds of answer differed, and their causes were only guessed.
We loaded just the fields that those requests read, and changed one thing at a time. None is a wrong answer, so the server did not change. [The benchmark did](#what-the-benchmark-asks-instead).

### One `rescore` in 120

The cause is a tie at the edge of the window. For each request we checked that our window was a right top 100 by OpenSearch's scores, and worked out the page from its scores for that window.
All 200 pages were exact at 100,000 products, also on `b2e1ba4`, and so were all 120 at a million.

At first none differed from OpenSearch's either, and the request that had failed was not kept. Ties go by the order of writing, which varies since the benchmark loads with three senders.
Of the seed's first 61 requests, none can depend on that order at 100,000 products, and two can at a million, going by their best 3,000 hits. One of those gave the same scores in all of 1,000 random orders.

The other is `oest clus`, which gave seven different lists of scores. It has 81 hits above the edge, and 106 that tie for the last 19 places, of which 8 have the exact phrase.
Writing the 106 again, unchanged and shuffled, made our thirteenth score 6.090 against 6.326. The windows differed only in tied hits, ours was still exact, and with a `window_size` of 187 the servers agreed.
Two later requests of the seed differed in the same way at 100,000 products without any rewriting, and did so on `b2e1ba4` too.

### `more_like_this`

Both servers rank a word by its repeats times `1 + ln((N + 1) / (documents with it + 1))`. OpenSearch's `N` includes nested objects: 40,111 for 10,000 products.
That adds 1.39 to each word's rarity, so "the" and "and", which repeat, displace rare words. A few such words then satisfy the 30% that must match.

| Epochal's index | OpenSearch's index | Equal answers of 60 | Median matches, ours and theirs |
| --- | --- | --: | --- |
| With variants | With variants | 3 | 3 and 1,049 |
| With variants | Without | 60 | 3 and 3 |
| With an empty document in place of each variant | With variants | 58 | 1,049 and 1,049 |

In the other two of the last row, words tied for the last place. We also chose the words by the formula and sent them as a `bool` query. With each server's own `N`, and either side of such a tie, that gave its total and scores all 60 times.

We keep our count, since adding a size to a product should not change which descriptions are alike. It has a cost on these random sentences: 14 of the 60 had no hit, against 1 in OpenSearch.
With a `minimum_should_match` of 1, all 60 filled their page.

### The phrase suggester

A word's chance is `(1 + its occurrences) / (all occurrences + T)`. For us, `T` is the number of documents. OpenSearch takes the number of different words if it has one segment, and otherwise that of documents and nested objects.

| Epochal's index | OpenSearch's index | Answers of 200 with other scores |
| --- | --- | --: |
| With variants | One segment, with or without variants | 164 |
| With variants | Two segments, with variants | 175 |
| With variants | Two segments, without variants | 0 |
| With an empty document in place of each variant | Two segments, with variants | 0 |

The corrections and their order were the same in every row. We had blamed nested objects as well as segments, but the benchmark merges to one segment, where they play no part.

### What the benchmark asks instead

| Option | Outcome |
| --- | --- |
| Allow these three kinds to differ | No. A real fault in them would then pass. |
| Count nested objects, and smooth as one segment does | No. OpenSearch itself gives either answer, by how far it has merged. |
| **An index of the texts alone, with two segments in OpenSearch** | Kept for the suggester and `more_like_this`. The comparison is as strict as before. Their CPU is now of the same work on both sides: OpenSearch used to match a thousand times as many, which flattered us. |
| **Move the cut past the tie** | Kept for the `rescore` window and for `max_query_terms`, in the comparison only. The place comes from OpenSearch's scores, so a fault of ours cannot move it. |
