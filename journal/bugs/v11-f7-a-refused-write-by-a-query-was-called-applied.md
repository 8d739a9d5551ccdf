# A write by a query that the source refused was called applied by its successor

**Who found it.** An independent test of followers.

**How it showed.** In nearly every planned promotion, some of 16 clients got a 503 and then a 409 `already_applied_exception`, and were never applied.

**The cause.** Such a request claims its key with its first bookmark, and every claimed key passed on as decided.

**The fix.** The claim of a request that keeps a receipt is tentative, and no follower gets it. The key is confirmed in the epoch of the first batch, of a switch or a reveal, or of a final answer.

**The tests.** `refused_write_by_a_query_is_said_to_be_applied.py`, and `a_write_by_a_query_that_a_fence_meets_is_applied_once`.

**What it costs.** A second record for each such request.
