# The filter `limit` gave a false last shingle

**Who found it.** An independent test of searches and analysis.

**How it showed.** Keystrokes beyond the limit missed hits, and phrases scored wrongly.

**The cause.** The words that were dropped counted as a gap at the end.

**The fix.** The text ends with the last word that is kept. That alone cured only the scores: Lucene stops reading there, so the last word also counts as unfinished. With `consume_all_tokens` it does not, so that option, which was ignored, is now kept.

**The test.** `limit_gives_a_search_box_a_false_last_shingle.py`, and `rules_of_version_11.rs` of the API's tests.

**What it cost.** It takes the new `AnalysisRules::V11`, so an older index keeps its answers until it is reindexed.
