# A long pause passed for a slow store

**Who found it.** An independent test of the fixes of followers.

**How it showed.** A gateway that woke after 45 s raised the alarm for each call that had been under way.

**The cause.** The timer of B11 ran during the pause.

**The fix.** It counts eight short sleeps, of which a pause takes one.

**The test.** `long_pause_of_a_gateway_raises_the_alarm_of_a_slow_store.py`.

**What it cost.** Nothing.
