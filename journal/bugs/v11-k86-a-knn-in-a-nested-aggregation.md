# K86: a `knn` is refused in a nested aggregation (open)

**Who found it.** It was among the known bugs.

**How it showed.** OpenSearch 2.19 counts the `k` nearest objects, and Epochal gives a 400.

**The cause.** Groups decide such a filter for each object from its record, which has no vector and does not know its version.

**The fix.** There is none yet, and no code was written. Inner hits name an object by its number, but for one document at a time. One search for each such number would do for a count, but not for a sort, or under other aggregations. A cure needs partitions to tell which object was nearest, and a query that names objects of versions.

**The test.** `knn_in_a_nested_aggregation_is_refused.py` is expected to fail.

**What it cost.** Nothing.
