# T: Prefixes, price facets and `Item No.`

**How they showed.** A review compared a shop's data and searches with OpenSearch 3.9.

**One answer for one epoch.** [An earlier fix](t-four-corners.md) gave two answers during an upgrade. Going by the roster's version would too, since gateways learn it at different times and a point in time outlives it.
So the catalog records the first epoch of each cluster version, and a search goes by the version of its epoch. The tests hold recorded answers of both the last release and OpenSearch, and compare them before an upgrade, under a point in time across it, and after it.

**Prefixes, patterns and fuzzy words** went through the analyzer a letter at a time, so `Bluetooth*` missed the `blutooth` that `german` indexes. They now go whole through the stages that OpenSearch counts as normalizing.

**Facets.** A `range` query rounds its bounds to the field's precision, and aggregations did not, so a `float` of 19.99 was counted as under 19.99. OpenSearch's `range` aggregation rounds for some queries only, and its histogram puts a `float` of 4.2 in the bucket of 4.1,
where its own filter does not find it. We chose agreement with the filter, for `double` and `scaled_float` too. Keys stay as OpenSearch writes them, so a `double` of 1.7 lies below the bucket 1.7000000000000002.
A `Since` field inside the old variant of the request was refused by the check of formats, so a rounded histogram is a variant of its own.

**Keys that end in dots** stand for the field without them. Replicas decide that by the epoch's version. Stored documents need no old rule, since every release refused such a key wherever it would have been indexed.
One field can now have two top-level members, `No` and `No.`, so an edit of a document with such a key passes over no unchanged member. Unlike OpenSearch 3.9, we take the key for a nested object too.
