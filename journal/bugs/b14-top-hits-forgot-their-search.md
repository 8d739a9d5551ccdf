# B14: Top hits forgot the search that they were part of

## How it showed

In `testing/reproducers/search/top_hits_forget_their_search.py`, `top_hits` ignored the search's `rescore` and its named queries, highlighted the
bucket's key and the words of a `filter`, and marked nothing under `global`. The inner hits of a `collapse` had no `matched_queries`.

## The cause

Each list is a search of its own, and was given only one query: the outer one with the bucket's filters added.

## The fix

A list is also given an `Outer`: the query to highlight, the named queries and the rescorers. As in OpenSearch, only a list that goes by
score alone is rescored, and the inner hits of a `collapse` mark the collapsed value, but not the words of a `post_filter`.

## Three more differences

| What differed | Now |
| --- | --- |
| `max_score` was null past the last hit, and with `search_after` was that of all pages | Past the end it is the best match's. After a `search_after` that is led by the score, it is that of the page. |
| A keyword with a normalizer was highlighted as it was written, and `wildcard: *` marked nothing | The keyword is shown as it is indexed. `*` marks every word, and no longer finds a text that has none. It still reads no dictionary. |
| `terms` with `min_doc_count: 0` listed every value inside an empty bucket of a histogram | It lists none there, nor under a `range` or a `nested` that is not mapped. It still does in an empty `range` or `filter`. |

## The test

25 new searches in `answers_are_opensearchs`, which fails on the build before the fix. `testing/differential` no longer excuses the `max_score` of an empty page.

## What it cost

Each list takes one more search for each rescorer and each named query. An empty page past the end takes one more, for its `max_score`. No format changed.

## Attacked

Some 1,000 searches were compared with OpenSearch 3.9: `top_hits` with rescorers, names, a `post_filter` and a `min_score`; pages past the end; highlights; and
`min_doc_count: 0` inside other buckets. A search of several indexes with a `from` and a `size` of 0 had a `max_score`, and now has none.

Two differences were older than the fix, and [were fixed later](e19-small-differences-from-opensearch.md). `top_hits` sorted by `_score` and a field showed their scores, where OpenSearch has null.
And inside a `nested`, `terms` with `min_doc_count: 0` on a field outside it listed no values, where OpenSearch lists each with a count of 0.
