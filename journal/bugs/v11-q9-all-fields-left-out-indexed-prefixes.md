# A search of all fields left out indexed prefixes

**Who found it.** An independent test of searches and analysis.

**How it showed.** `?q=tab` did not find "oak table" in a text with `index_prefixes`, as it does in OpenSearch.

**The cause.** That field was hidden from every query.

**The fix.** From version 11 it can be searched, by a pattern or by its name, and scores without norms. Our first try missed phrases in long texts, since rows have no positions for prefixes. Those now read the source.

**The test.** `search_of_all_fields_skips_index_prefixes.py`, `search_of_all_fields_passes_over_indexed_prefixes.py`, and `rules_of_version_11.rs` of the API's tests. The scores were not compared with OpenSearch's.

**What it cost.** Such a search has one more field for each of those texts, and more hits.
