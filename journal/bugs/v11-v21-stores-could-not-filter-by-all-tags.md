# V21: stores of vectors could not filter by all of some tags

**Who found it.** An independent test of vectors.

**How it showed.** LlamaIndex's `ALL`, and Haystack's `==` with a list, got a 400.

**The cause.** `terms_set` took no `minimum_should_match_script`.

**The fix.** A script that reads no document is run once, and makes a `bool`. Any other is run for each count of the terms, as the field is compared.

**The test.** `stores_cannot_filter_by_all_of_some_tags.py`, and `vector_scores.rs` of the API's tests.

**What it cost.** A script that reads the document takes 19 terms at most, and fails if it gives a negative number. It needs cluster version 11, since an alias may hold it.
