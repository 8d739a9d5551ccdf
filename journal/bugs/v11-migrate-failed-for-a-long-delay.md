# `migrate` failed for a long `rebuild_after`

**Who found it.** An independent test of the operator's tools.

**How it showed.** With 50 days or more, it failed at its last step.

**The cause.** It sends milliseconds, and a length of time had a count of 32 bits.

**The fix.** The count has 64, and the longest time is as before.

**The test.** `migrate_fails_for_a_long_rebuild_delay.py`, and `a_long_time_can_be_given_in_a_small_unit`.

**What it cost.** Nothing.
