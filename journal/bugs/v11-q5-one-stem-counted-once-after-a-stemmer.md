# Two synonyms with one stem counted once after a stemmer

**Who found it.** An independent test of searches and analysis.

**How it showed.** With "rug, rugs" after `porter_stem`, scores differed from OpenSearch's, and a keystroke found "rugby".

**The cause.** Equal readings were dropped when the rules were read. Lucene keeps the matched word apart from its synonyms, and drops repeats only among those.

**The fix.** A run that a list of equivalents keeps, and that is also its own synonym, is twice among its readings.

**The test.** `synonyms_with_one_stem_count_once_after_a_stemmer.py`, and `rules_of_version_11.rs` of the API's tests.

**What it cost.** It takes the new `AnalysisRules::V11`, so an older index keeps its answers until it is reindexed.
