# Without frequencies, all synonyms counted as one

**Who found it.** The comparison with OpenSearch, `testing/differential/shops.py`.

**How it showed.** With `"index_options": "docs"`, a text with both "sofa" and "couch" scored up to 14% too low.

**The cause.** The sum of the synonyms' frequencies was cut to 1. Lucene adds 1 for each that is there. The naive evaluator had the same mistake.

**The fix.** Each is cut before they are summed, in documents and in nested objects.

**The test.** `without_frequencies_each_synonym_counts_once`.

**What it cost.** Nothing.
