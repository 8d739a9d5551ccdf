# J10: A switch of large documents refused its own batches for ever

An independent test of tasks switched eight documents of 7 MB on nodes of 768 MB. None was ever copied.

## The cause

A step sent one document of each partition at once, which was more than its gateway lets wait. The refusal of the last dropped the others, and each try renewed the patience.

## The fix

The batches in flight take at most half of that room, and a step that is refused scans half as many partitions the next time. Any job whose step has failed for ten minutes now fails, though it has kept bookmarks meanwhile.

The test is `a_switch_copies_more_large_documents_than_may_wait_at_its_gateway`. Large documents are copied a few at a time.
