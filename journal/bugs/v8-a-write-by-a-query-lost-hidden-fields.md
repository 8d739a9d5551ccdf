# A write by a query lost the fields that a mapping's `_source` hides

**How it showed.** Found by reading, before any release had it. With `"_source": {"excludes": ["cost"]}`, an `_update_by_query` deleted `cost` from every match, and a `_reindex` left it out.
With `"enabled": false` they had no source at all. Inner hits and an update's `_source` had the opposite fault, and showed what the mapping hides.

**The cause.** The filter was applied at the end of every search, and a write by a query reads by a search. The other two paths never met it.

**The fix.** A search that chooses writes keeps its sources whole. Inner hits apply the filter to each object under its path. The gateway applies it to an update's answer, with the request's own filter,
since no filter runs while an epoch is applied.

**The tests.** Both of `api::hidden_source`, which failed first.
