# The shingles of a search box began with stop words

**Who found it.** A comparison of `search_as_you_type` with OpenSearch.

**How it showed.** With a `stop` filter, "of ta" found "the table" in `._2gram`, and the prefix "table of" missed "oak table". OpenSearch does the opposite.

**The cause.** We made them as the filter `shingle` does, which begins one at a gap too, and closes wide gaps up. Lucene's `FixedShingleFilter` does neither. And for its prefixes, OpenSearch pads the end of a text with gaps.

**The fix.** From cluster version 9, searches leave those shingles out, and so do the documents of new fields, which also keep the widths of gaps. Those of older fields cannot change, since their postings are removed by analyzing them again.
A phrase whose prefix ends in one gap is also looked for among the single words.

**The test.** `no_shingle_of_a_search_box_begins_with_a_stop_word_and_the_end_of_a_text_fills_a_last_one`.

**What it cost.** An older field must be reindexed to get OpenSearch's scores. A prefix that ends in two gaps was [left for later](v8-a-prefix-with-two-stop-words-missed-the-end.md).
