# A `size` of 0 deleted every match

**How it showed.** An independent test of clients sent the body of a counting search to `_delete_by_query`. OpenSearch refuses that, and we deleted all matches: `delete_by_query_of_size_zero_deletes_all.py`.

**The cause.** The size of a batch was raised to 1 in silence.

**The fix.** All three writes by a query refuse it with a 400.

**The test.** `a_size_of_zero_is_refused`.

**What it cost.** Nothing.
