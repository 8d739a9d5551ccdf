# T: A refused request by a query kept its snapshot for its retry

**How it showed.** Found by a tester of the promises. A `_reindex` or `_delete_by_query` with an `Idempotency-Key` got a 503, which says that it was not applied. Its retry got a 200, but missed the writes that had been
acknowledged in between: `testing/reproducers/by-query/refused_by_query_keeps_its_snapshot.py`.

**The cause.** The bookmark with the pin is kept before the first batch. If that batch was refused, the bookmark stayed, and the retry went on from it.

**The fix.** A copy that finds a bookmark from before the first batch starts over, at a new pin, and closes the old one. Only the coordinator knows whether a batch has followed that bookmark, so it decides: either the
copy starts over and the earlier one's batch is refused, or that batch stands and the copy goes on from it. An earlier copy that is still running joins the new one.
And once a batch has been decided, even one that changed nothing, a failure is a 504.

**The tests.** `the_retry_of_a_refused_request_by_a_query_finds_what_was_written_in_between` failed first. `a_request_by_a_query_starts_over_or_has_its_first_batch_applied_and_never_both` is for the coordinator's part.

**What it cost.** A flag in a bookmark, in version 7. Such a retry takes four epochs more. A refused attempt still holds its pin until its retry comes, or for [a minute](t-attempts-by-a-query-leaked-pins.md).

## Attacked

Some 1,200 keyed requests by a query with short timeouts, a part of them with overlapping copies or beside paused and killed nodes, were each applied once, and all 447 that had first been refused saw what was written in between.

A tester of this fix found another way. A first batch of one very costly document is tried twice. The first try was decided, so no copy could start over, and yet the second try's 429 went to the client.
The gateway now tells the request that a try was decided, so it waits the 429 out, and gets a 504 if its time ends. The test is `testing/reproducers/by-query/second_try_keeps_the_snapshot.py`, which failed first.

In a later attack: the change for second tries was read and its script run once more: a 504, and no 429.
