# A key that ends in a dot hid its texts from phrases

**Who found it.** An independent test of searches and analysis.

**How it showed.** `{"Spec.": {"material": "solid oak"}}` was found by its words, but not by a phrase or a keystroke. So a `_delete_by_query` deleted a document that its `must_not` spared.

**The cause.** Whatever reads a field from a source first cuts that by a `_source` filter, which goes by keys. The indexer goes by names, and those have no dots at their ends.

**The fix.** `Schema::paths_into`, which serves phrases, highlights, completions, stored lookups and vector scripts, puts a star after each dot. The indexer's own walk then finds the field in what is kept.
We weighed a new flag in the filter, which would have left the bug until the upgrade is finished. A matcher that drops the dots for everybody would have changed clients' `_source`, where OpenSearch goes by keys too.

**The test.** `keystroke_misses_texts_under_a_key_with_a_dot.py`, and `dots_at_the_end_of_any_key_change_no_answer`.

**What it cost.** Nothing for a field at the top of a document. One inside an object is matched by the automaton and not by a comparison, and siblings whose names end like it are fetched too. That was not timed.
