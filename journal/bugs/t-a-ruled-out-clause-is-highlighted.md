# T: A clause that an empty range rules out is highlighted

**How it showed.** The last run of the differential test, by someone who wrote none of the code, had [one disagreement in 20,000 searches](../../results/against-opensearch.md#on-the-last-build). `de33e19` does the same.

**The cause.** We take words from every clause. OpenSearch first drops a `bool` whose range is empty, or beyond all the values of a shard.

**What OpenSearch really does.** Only a range of dates is dropped, and only if it misses the span of the shard's dates. The script's highlight comes back there once an unrelated document is dated 2035.
Empty ranges of numbers and keywords never drop their `bool`.

**The fix.** An empty range of dates is `match_none`, [from cluster version 8](t-searches-go-by-their-epochs-version.md). A range that only misses the data is not, since a hit's highlight should not depend on other documents, and there are no shards of documents to go by.
