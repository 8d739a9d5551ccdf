# An unfinished synonym counted once for each completion

**Who found it.** [A comparison with OpenSearch](v10-synonyms-beside-stop-words.md), in 2 of 36,000 searches.

**How it showed.** With "tv, television set" and "sofa, settee" in both analyzers, the unfinished phrase "tv" scored 1.389 in "tv sofa", against OpenSearch's 1.315.

**The cause.** "television set" was finished as one reading for each completion, and each reading of a phrase's first stretch makes an occurrence. In Lucene it is one span, whichever word ends it.

**The fix.** From cluster version 11, such a phrase says which readings complete the same one, and those make one occurrence. That holds by positions, by reading the text, and in nested objects, which now share one description of a phrase.

**The test.** `an_unfinished_synonym_counts_once_for_all_of_its_completions_at_one_position`, whose scores are OpenSearch 3.9's.

**What it cost.** A kind of query, and a field in the steps.

**What is left.** In a `search_as_you_type` with indexed synonyms, the same search scores lower than in OpenSearch: 0.776 against 0.820 in "tv oak", as it did before. It seems that OpenSearch counts a reading of one word in `._index_prefix`, once for each shingle that begins with it. `unfinished_synonym_scores_lower_in_a_search_box.py` shows it.
