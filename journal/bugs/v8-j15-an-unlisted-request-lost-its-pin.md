# J15: A throttled request that was no task lost its pin

An independent test of tasks sent a slow write by a query beside 100 tasks. Its point in time expired between two batches.

## The cause

Only a task's record kept its pin and its bookmark alive while it waited.

## The fix

A job without a record keeps its bookmark anew every 15 seconds. To renew only the pin would have let the bookmark expire after ten minutes.

The test is `a_request_that_is_no_task_outlasts_a_wait_longer_than_its_pin_and_its_key`. It costs a proposal each time.
