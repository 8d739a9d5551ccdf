# A `search_as_you_type` with n-grams had wrong shingles

**Who found it.** An independent test of searches and analysis.

**How it showed.** "Walnut dining table" was not found by "dining table" in `._2gram`.

**The cause.** An analyzer with n-grams or shingles kept the oldest rule, which joins tokens in the order in which they come.

**The fix.** It takes Lucene's walk, like every other.

**The test.** `search_as_you_type_with_ngrams_has_wrong_shingles.py`, and `rules_of_version_11.rs` of the API's tests.

**What it cost.** It takes the new `AnalysisRules::V11`, so an older index keeps its answers until it is reindexed. Such a field has far more terms, since three words of six grams each make 216 shingles. A long text can so pass a document's limit of cost, and gets a 400.
