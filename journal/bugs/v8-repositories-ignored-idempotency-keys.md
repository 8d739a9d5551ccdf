# Repositories ignored idempotency keys

An independent record of requests froze a gateway that held a keyed `PUT /_snapshot/{repo}`. When it woke, it undid a later definition, and so ended the continuous backup.

## The cause

Neither defining nor deleting a repository passed its key on.

## The fix

Both do. A deletion may name several repositories, so its first copy keeps its choice in a bookmark, and each of those is deleted under a key of its own.

The test is `a_late_copy_of_a_keyed_request_undoes_no_later_definition`. A keyed deletion takes one more epoch.
