# The referee blamed a late write of unknown outcome

An independent test of overload found this. After a run that ended while the watermark stood, the next run of a sound cluster was called `broken`.

## The cause

The read-back waited only until reads worked. A write that was sealed but not yet visible was then recorded as never applied.

## The fix

After any unknown outcome, the referee has a write of its own acknowledged before it reads back. [Nothing earlier takes effect after that](v11-w2-a-write-that-was-given-up-undid-a-later-one.md).
If none is acknowledged within `--patience`, the run is unusable, and the listings have to be loaded again. Before cluster version 11, a proposal that is still on its way can mislead it as before.

The tests are `writes_that_a_stall_hides_at_the_end_of_a_run_are_not_blamed_later` and `referee_blames_a_late_write_of_unknown_outcome.py`.
