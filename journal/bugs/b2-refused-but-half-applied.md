# B2: A 400 or a 503 after much was applied

**How it showed.** A plain `_delete_by_query` of large documents deleted 596 and answered 400. A `_reindex` with one unfit document
did likewise, and `PUT _settings` changed the indexes before the one that refused: `testing/reproducers/writes/refused_but_half_applied.py`.

**The cause.** The failure of an item became the status of the request, even if it only said that the epoch's budget was spent. Settings took
one proposal for each index.

**The fix.** Writes that an epoch could not pay for are sent again, in batches as large as what it did pay for. A page that is too large for the
request's memory is halved. Any failure but a conflict is a 504 once something is written, and still lists its `failures`. Settings are one
proposal, which changes all of its indexes or none. On the way: with `conflicts=proceed`, `max_docs` skipped the rest of a page.

**The tests.** `a_batch_that_is_too_costly_for_one_epoch_is_spread_over_several`,
`a_copy_that_meets_an_unfit_document_is_a_400_only_if_it_has_copied_nothing`, `conflicts_do_not_count_towards_max_docs` and
`the_settings_of_several_indexes_change_together_or_not_at_all` fail on `de33e19`. The reproducer holds.

**What it cost.** Cluster version 7, for the proposal. Until then a gateway checks all of the indexes first, and gives a 504 if it stops between two.
OpenSearch answers 400 to a copy that is half done, and we now differ from it there, as the contract demands.

## Attacked

For a minute four clients sent the three requests by a query, with timeouts from 30 ms to 20 s, while nodes were killed and frozen, the leader most often. Of the 51 without a key, the five that got a 503
had changed nothing, and the 24 that got a 200 had done all. The 52 with a key were sent until they got a 200, through 145 failures, and each had then written every match once, and said so. Nothing was found.
