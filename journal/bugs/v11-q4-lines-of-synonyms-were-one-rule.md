# Lines of synonyms in one string were one rule

**Who found it.** An independent test of searches and analysis.

**How it showed.** "sofa, couch\ntv, telly" made a sofa a telly.

**The cause.** A string was cut at its commas only.

**The fix.** It is cut into lines first, and blank lines are passed over. `stemmer_override` refuses several lines, as OpenSearch does.

**The test.** `lines_of_synonyms_become_one_rule.py`, and `rules_of_version_11.rs` of the API's tests.

**What it cost.** It takes the new `AnalysisRules::V11`, so an older index keeps its answers until it is reindexed.
