# Aggregations inside others, and `collapse`

> **In short.** An aggregation inside another, and a further page of a `collapse`, is the same search again with one more filter, at the same epoch.
> Groups know nothing of either.
>
> **Replaced** for most aggregations by [trees-of-aggregations.md](../search/trees-of-aggregations.md).

**The problem.** Faceted navigation sends a `filter` around each facet, and shops ask for the cheapest offer or the best hit in each bucket.
Epochal refused all of it, since groups count only flat aggregations.

**The options.** Neither was measured against the other, and only the second was built.

1. *Nested collectors in a pass,* as Lucene has. It reads the matches once. But a group would hold, and send, a bucket for every combination of
   values, since it cannot know which will be among the largest. A filter on a word or a tag would also need probes for every match, from
   inside the collector. And it would change the code that counts the main job's facets by their places in a superblock.
2. *A further search for each bucket,* filtered by what the bucket stands for, at the same epoch. Groups learn nothing new. A filter gets
   the planner, so a rare one drives its search. Only the buckets that are shown cost anything. The price is that a filter on numbers,
   which has no list, scans the query's matches again for each bucket.

We chose the second, because it is exact by construction and leaves the main job's path alone. Three things keep its cost down: equal filters side
by side share a search, empty buckets take none, and the query's phrases and fuzzy words are looked up once. A search may make 1,024 further ones.
If histograms with metrics inside them turn out to be common, the first design would serve that case better.

`collapse` follows the same idea. It keeps the first hit of each value, and searches again without the values that it has. A `date_histogram` asks for
the earliest and latest date first, so that only the gateway knows of calendars. Merging finer buckets at the gateway would have saved that search,
but counts a document twice if it has two dates in one month.

**What the comparison with OpenSearch found.** Three mistakes of ours: a collapsed hit without a value has no `fields` at all; a field's boost keeps
`minimum_should_match` from a query string's words even in a filter; and `""~2` in a
`simple_query_string` is an empty phrase and not the word `2`. It also found five faults of OpenSearch, which
[compatibility.md](../../docs/compatibility.md#searches) lists. `testing/differential` has [the runs](../../testing/differential/README.md#the-last-runs).
