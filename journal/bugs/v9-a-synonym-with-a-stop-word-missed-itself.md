# A synonym with a stop word missed itself

**Who found it.** Tracing [the searches with synonyms](v8-a-flat-synonym-stood-for-one-word-of-several.md#what-was-left) that differed from OpenSearch.

**How it showed.** With "retinol, vitamin a" in the filter `synonym`, and `stop` after that, "vitamin a" and "vitamin a bedside table" did not find those very texts. So it was with a `synonym_graph` after a `keyword_marker`.

**The cause.** Two fixes had sent these analyzers the way that was made for the parts of words. There a reading with a gap counts only together with the whole word, which a document has beside its parts. It need not have a synonym.

**The fix.** Unless it cuts words into parts or the documents have synonyms too, such an analyzer has its readings tidied as those of a plain `synonym_graph` are, so the text's own words always count. A gap stands in for a dropped first word.

**The test.** `a_text_finds_itself_though_it_is_a_synonym_with_a_stop_word`.

**What it cost.** OpenSearch misses some of those texts too, so more searches differ from it, as the manual says that they do.
