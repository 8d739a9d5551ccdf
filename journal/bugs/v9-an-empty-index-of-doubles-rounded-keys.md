# An empty index of doubles rounded the keys of another

We ran OpenSearch's YAML tests against this build and against `bb576157`, and one had passed only on the older. A `terms` over two indexes showed two large longs as the same double, although the index that mapped the field as a `double` had no value.

The fix of searches of several indexes had made the answer's type the widest of all the indexes. Now only those that have buckets count, as in OpenSearch.
An independent test of regressions found the same, and that two buckets still had one key if both indexes had values. So a whole number that no double holds keeps its digits, as it did in `bb576157`. OpenSearch rounds it, and joins the buckets.

The test is `an_index_of_doubles_rounds_no_key_of_another`. The fix costs nothing.
