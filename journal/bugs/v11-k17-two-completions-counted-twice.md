# An unfinished synonym counted once for each completion

**Who found it.** [A comparison with OpenSearch](v10-synonyms-beside-stop-words.md), in 2 of 36,000 searches.

**How it showed.** With "tv, television set" and "sofa, settee" in both analyzers, the unfinished phrase "tv" scored 1.389 in "tv sofa", against OpenSearch's 1.315.

**The cause.** "television set" was finished as one reading for each completion, and each reading of a phrase's first stretch makes an occurrence. In Lucene it is one span, whichever word ends it.

**The fix.** From cluster version 11, such a phrase says which readings complete the same one, and those make one occurrence. That holds by positions, by reading the text, and in nested objects, which now share one description of a phrase.

**The test.** `an_unfinished_synonym_counts_once_for_all_of_its_completions_at_one_position`, whose scores are OpenSearch 3.9's.

**What it cost.** A kind of query, and a field in the steps.

## In a search box

In a `search_as_you_type` with indexed synonyms, the same search scored lower than in OpenSearch: 0.776 against 0.820 in "tv oak". Lucene looks an unfinished reading of one word up in `._index_prefix`, which has it once for each shingle that it begins.
Worked out by hand, that gives all five of OpenSearch's scores.

From cluster version 11, such a reading makes no occurrence, and the frequency of its prefix is added to the phrase's. A group probes for it, a gateway that reads the text counts it, and a nested object has it in its record.
The tests are the one above and `unfinished_synonym_scores_lower_in_a_search_box.py`. Such a search takes one more probe for each prefix in each round of positions.
