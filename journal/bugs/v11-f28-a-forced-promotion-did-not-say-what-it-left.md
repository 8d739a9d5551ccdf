# A forced promotion beside a gap logged nothing

**Who found it.** An independent test of the fixes of followers.

**How it showed.** A damaged segment cost saved writes, and the answer was as if the follower had all.

**The cause.** Only damage to an object raised the alarm.

**The fix.** A gap takes the same way.

**The test.** `forced_promotion_beside_a_damaged_segment_logs_nothing.py`.

**What it cost.** Nothing.
