# T: A clause that an empty range rules out is highlighted (open)

**How it showed.** The last run of the differential test, by someone who wrote none of the code, had [one disagreement in 20,000 searches](../../results/against-opensearch.md#on-the-last-build). `de33e19` does the same.

**The cause.** We take words from every clause. OpenSearch first drops a `bool` whose range is empty, or beyond all the values of a shard.

**Why it is open.** It was found too late for a fix to be tried. Hits and scores agree. `testing/reproducers/ruled_out_clause_is_highlighted.py` is expected to fail.
