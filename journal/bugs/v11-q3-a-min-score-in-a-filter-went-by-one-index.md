# A `min_score` in a filter went by one index's statistics

**Who found it.** An independent test of searches and analysis.

**How it showed.** Under `dfs_query_then_fetch`, 2 of 42 equal documents matched.

**The cause.** Words were gathered only where their scores went into the hit's.

**The fix.** From version 11, a `min_score` wants its words wherever it stands: in a filter, a `must_not`, a `constant_score` or a function's filter. An independent test of that fix found three more places, which are now walked too: a `knn`'s filter, a `post_filter` and the filters of aggregations.

**The test.** `dfs_is_dropped_for_a_min_score_in_a_filter.py` and `dfs_is_dropped_for_a_min_score_outside_the_query.py`.

**What it cost.** Such a search walks more of its query, and asks for the statistics of a few more words.
