# A write by a query that the source refused was called applied by its successor

**Who found it.** An independent test of followers.

**How it showed.** In nearly every planned promotion, some of 16 clients got a 503 and then a 409 `already_applied_exception`, and were never applied.

**The cause.** Such a request claims its key with its first bookmark, and every claimed key passed on as decided.

**The fix.** The claim of a request that keeps a receipt is tentative, and no follower gets it. The key is confirmed in the epoch of the first batch, of a switch or a reveal, or of a final answer.

**The tests.** `refused_write_by_a_query_is_said_to_be_applied.py`, and `a_write_by_a_query_that_a_fence_meets_is_applied_once`.

**What it costs.** A second record for each such request.

**What is left.** A second independent test found another route, `refused_costly_edit_is_said_to_be_applied_by_a_successor.py`. A write's first try claims its key though its epoch has no room for it, which only the partitions know.
If no later try is applied before the fence, the successor calls it applied. A cure must tell the coordinator that a try has come to nothing, also after the fence. None has been tried.
