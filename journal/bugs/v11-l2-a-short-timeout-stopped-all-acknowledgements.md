# With a short timeout, an overload stopped all acknowledgements

An independent test of overload found this. Offered twice the edits that it could do, with a `timeout` of 400 ms, a cluster acknowledged none, and applied half of them. It took no fault.

## The cause

It is [that of the overload after a stall](v11-l1-an-overload-after-a-stall-was-never-refused.md). Besides, a gateway let in 500 ms' worth of writes, whatever their `timeout`.

## The fix

That bug's fix brought back 500 to 600 of some 900 bulks a second, but a quarter of those that were applied still got a 500. So in an overload, a gateway now refuses a write that would take over 60% of its own time.

Lowering the target of the whole backlog to fit the timeouts was not chosen. One hasty client would then have had others refused in a healthy cluster.

## The tests

`goodput::so_is_one_of_writes_that_time_out_before_their_backlog_has_stood_for_long`, and `overload_with_a_short_timeout_acknowledges_no_write.py`.

## What it costs

In an overload, clients with a `timeout` of under a second are refused before the others.
About 400 bulks a second are acknowledged where none was, but in the last run, on a busy machine, 40 to 45% of the applied writes still got a 500.
