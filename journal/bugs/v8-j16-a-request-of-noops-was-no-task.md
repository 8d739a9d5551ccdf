# J16: A long request that had changed nothing was no task

An independent test of tasks ran a script that passed over 5,000 pages. It was never listed, and could not be cancelled.

## The cause

A request got its record only after its first batch.

## The fix

It gets one after any step that leaves more to do.

The test is `a_request_that_has_only_passed_over_documents_is_a_task`. Such pages now keep bookmarks too.
