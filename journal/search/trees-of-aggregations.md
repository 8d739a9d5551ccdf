# Sending the tree of aggregations with the pass

> **In short.** A pass counts each match into a cell for each bucket that it is in, at every level. If the cells pass 32,768 it gives the tree up, and a second search fills only the buckets that are shown.
> This replaces most of [narrowing-searches.md](../features/narrowing-searches.md), whose way remains for filters on words, `top_hits` and `composite`.

**The problem.** Each bucket with something inside it was the whole search again. Terms with metrics took 21 searches, and terms ordered by a metric one for every value, so the top five of 1,100 sellers were refused.

| Option | Searches | Verdict |
| --- | --- | --- |
| One search for each bucket | 1 + buckets | What there was |
| Choose the buckets, and fill them all together | 2 | Never holds a product of buckets. But the query is most of the cost, so it could not go below twice that of flat facets. Kept as the second resort |
| Split each batch by bucket, and feed the flat counters | 1 | With 1,100 buckets a batch is one match for each, and pays a batch's overhead. Not built |
| **Cells in one table for each node** | **1** | A batch's column is read once, and items go down the tree as pairs of numbers |

The flat aggregation of each level is still asked for beside its tree. That counts the level twice, but the code that chooses, orders and cuts buckets stayed as it was, and a tree that is given up costs no answer.
Whether it is given up depends on how a replica has cut its lists, so that may decide the cost and nothing else.

A filter is in the tree only if a row can decide it. One that names a list would need its own probes for every match.

## What it gained

CPU for a request in ms, on 100,000 products in 4 groups, on a crowded machine.

| Kind | Before | The tree | And the further changes below | OpenSearch |
| --- | --: | --: | --: | --: |
| Terms ordered by a metric | 186 | 4.5 | 2.6 | 4.3 |
| Nested facets | 16 | 4.7 | 3.4 | 3.1 |
| Terms with metrics | 9.2 | 5.1 | 3.1 | 3.4 |
| Terms in terms | 7.1 | 3.1 | 2.2 | 3.0 |
| 8 multi-select facets | 4.3 | 3.4 | 2.9 | 2.5 |
| 8 flat facets of the whole shop | 26 | 24 | 16 | 26 |

**Multi-select facets gained least.** They took five searches and now take two, but with eight filters and eight tables, whose keywords each pass spells.

Three further changes were measured together. A table's keywords are in one buffer. A row's record is loaded and verified once for all the columns that are counted, which alone explains the last row. And
where the words are of several texts and their lists are short, one search both ranks and counts, since either of two would probe for the same candidates.

**Still a search each:** `top_hits`, and the second search of a `date_histogram`.
