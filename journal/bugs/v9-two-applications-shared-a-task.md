# Two applications shared one task

**Who found it.** An independent test of the fix of M3.

**How it showed.** The shop and an added key sent the same write by a query, with the same idempotency key, in one epoch. Both got a 200, and it was applied once.

**The cause.** The fix of M3 changed two of the three places that compare applications. The third finds a request's task.

**The fix.** All three now use one function.

**The test.** `testing/reproducers/security/two_applications_share_a_task.py`, and `two_applications_that_send_the_same_keyed_request_in_one_epoch_each_get_a_task`.

**What it cost.** Nothing.
