# A forced promotion left out what the repository had

**Who found it.** An independent test of followers.

**How it showed.** A follower was paused for longer than the retention, and then forced. It lacked 10 of 11 saved writes.

**The cause.** A missing next segment was taken for the end of the log. Only a follower that had waited for seven seconds looked at the beacon.

**The fix.** `Tail::outlook` is the one test of the end. It lists the log beyond the follower's place, reads the beacon, and then looks for the next segment once more. A forced follower loads a later snapshot first.
If there is a later log and the beacon cannot be read, it waits, and says why. A gap without a later snapshot cannot be restored either, so it is promoted where it is.

**The tests.** `forced_promotion_leaves_out_what_the_repository_has.py`, and `a_forced_follower_first_loads_the_snapshot_beyond_any_hole` for a new stream, a lost segment and a damaged one.

**What it costs.** Such a promotion takes as long as a load. Each look lists the log from the follower's place on.

**What is left.** A snapshot counts from when its beacon is written, which is up to a second after the log has reached it.
