# T: A delete by a query succeeded in vain beside a switch

An independent check of a record of clients' requests found a `_delete_by_query?conflicts=proceed` that got a 200, though its unchanged matches were still served.

## The cause

The matches of a deleted index counted as conflicts, also if a switch had deleted it.

## The fix

If the index's name has become an alias, they are failures.

The test is `a_delete_by_a_query_that_meets_a_switch_deletes_or_fails`. The fix costs nothing.
