# T: A retried `_reindex` was refused for the index that it had made

**How it showed.** Found by a tester of the promises, with `testing/reproducers/retried_reindex_meets_its_own_destination.py`. A keyed `_reindex` of `logs-*` into a new `logs-all` made that index and timed out. Every retry got a 400 for writing into its own source.

**The cause.** A retry that finds no batch applied starts over at a new epoch, where the pattern fits the empty destination. The refusal was then kept under the key.

**The fix.** A keyed request passes over a destination among its sources if that was made after the key's first use, and has no document at the epoch that is read. Nothing can be copied onto itself then.

**The test.** `the_retry_of_a_copy_is_not_refused_for_the_destination_that_it_has_made` failed without the fix. The script holds.

**What it cost.** One search, where the request was refused before. If another client has written to the new index by the time of the retry, the 400 stays.

## What is still open

A tester of the fix found that it does not help if the query needs a mapping, as `nested` and the geo queries do (`testing/reproducers/retried_reindex_queries_its_own_destination.py`, which is expected to fail).
The scroll compiles the query for every index of the pattern, the empty destination among them, before that can be passed over. So the retry gets a 400 for an unmapped field. Nothing is lost.
The cure is to leave the destination out of the scroll itself, in every later step and every copy of the request alike. That has not been tried. A destination outside the pattern avoids it, and so does `ignore_unmapped`.
