# T: A retried `_reindex` was refused for the index that it had made

**How it showed.** Found by a tester of the promises, with `testing/reproducers/reindex/retried_reindex_meets_its_own_destination.py`. A keyed `_reindex` of `logs-*` into a new `logs-all` made that index and timed out. Every retry got a 400 for writing into its own source.

**The cause.** A retry that finds no batch applied starts over at a new epoch, where the pattern fits the empty destination. The refusal was then kept under the key.

**The first fix** passed over a destination among the sources if that was made after the key's first use, and was empty. `the_retry_of_a_copy_is_not_refused_for_the_destination_that_it_has_made` failed without it.
It did not help if the query needs a mapping, as `nested` and the geo queries do (`testing/reproducers/reindex/retried_reindex_queries_its_own_destination.py`): the scroll compiled the query for the empty destination too.

**The second fix** replaces it. A keyed request leaves such a destination out when its first page chooses the sources, and the bookmark keeps that choice for every later step and copy.
That also covers a template which gives the destination the source's alias. The bookmark already had the list, so no format changed, and the search for emptiness is gone.
To record the sources before making the destination would have done too, at the price of another write to the coordinator. The test is `the_retry_of_a_copy_does_not_search_the_destination_that_it_has_made`.

## What is still open

Nothing in this build. During an upgrade, a retry that reaches a gateway of `b2e1ba4` can still get the 400, which loses nothing.
