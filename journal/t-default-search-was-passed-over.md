# T: `default_search` was passed over

**How it showed.** Found by a tester of clients and connectors, with `tools/reproducers/default_search_is_passed_over.py`. In a copy of an index with n-grams in `default` and plain words in `default_search`,
`table` found "teak chairs", and `_delete_by_query` deleted it.

**The cause.** A search took the field's `analyzer` before the index's `default_search`, where OpenSearch takes it after. And OpenSearch shows `"analyzer": "default"` on every text of such an index, so every text of a copy had one.

**The fix.** The order is OpenSearch's. `cross_fields`, which had its own copy of the rule, groups fields by the same name.

**The test.** `the_default_for_searches_comes_before_the_analyzer_of_a_field` failed without the fix. The script holds.

**What it cost.** Nothing that is stored changes. A gateway of `de33e19` keeps the old order until it is upgraded.
