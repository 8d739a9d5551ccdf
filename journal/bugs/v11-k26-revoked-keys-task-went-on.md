# K26: a revoked key's task went on writing

This was a known issue. A job kept a hash of its API key, and nothing looked at that again.

From cluster version 11, the epoch that revokes or replaces a key cancels its jobs. A cancellation alone lets one more batch through, so the coordinator also remembers the key for a while, and seals no further batch of it. That covers a job that is not on record yet.
A plain write that had arrived whole may still be applied, and so may the first batch of a write by a query without an `Idempotency-Key`.

The test is `the_tasks_of_a_key_end_with_it_and_write_nothing_afterwards`. The cost is that to replace a key ends its tasks too.
