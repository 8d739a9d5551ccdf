# T: A range of a `scaled_float` did not round its bounds

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/search/range_of_a_scaled_float_is_not_rounded.py`, against OpenSearch 3.9 with its module `mapper-extras`.
With a factor of 10, a rating of 4.26 was missed by `"lte": 4.26` and found by `"gt": 4.26`. OpenSearch does the opposite.

**The cause.** A `term` was rounded as the values are, but a bound was compared as it was given. The peer lacks this type, so nothing had compared the two.

**The fix.** Bounds are rounded too. A `term` is now just the range from itself to itself.

**The test.** `a_scaled_float_is_rounded_for_all_but_its_source` expected the unrounded answer of one range. It now has all four kinds of bound, below, at and above a value, and failed without the fix. The script holds.

**What it cost.** A bound with more digits than the factor keeps finds other documents than before.

**Found beside it.** With `max_docs` in both the URL and the body of a request by a query, the URL's won, and more could be deleted than the body allowed. Two different values now get OpenSearch's 400
(`two_different_limits_on_the_documents_are_refused`).
