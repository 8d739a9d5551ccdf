# A key that had expired was refused by a successor

**Who found it.** An independent test of followers.

**How it showed.** A follower had been paused for twelve minutes. After its promotion it refused a key that the source had forgotten.

**The cause.** An inherited key lasted as if it had just been claimed, since a record had no age.

**The fix.** Pages of keys have dates by the source's log time, as records that version 10 takes for keys which nobody sends. Each round tells the follower's coordinator the source's time, which it carries on with its own.
It takes the latest that it is told, and not the highest that it has reached, since a source's log time stands still in an outage.

**The tests.** `expired_key_is_refused_by_a_successor.py`, and `a_key_passes_on_for_just_as_long_as_its_source_would_keep_it`.

**What it costs.** 20 bytes for each second that has keys.
