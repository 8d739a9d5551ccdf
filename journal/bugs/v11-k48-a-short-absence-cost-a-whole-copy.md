# K48: A zone that was away for 90 s copied all of its data

**Found by** [the run at 400 million listings](../scale/the-peak-with-cheaper-searches.md#a-hard-case-90-s-away-means-a-whole-copy). The zone's nodes deleted their stores and copied them anew. The cluster had two copies for minutes, and 0.47% of the searches were refused meanwhile.

**The cause** was not the disks, as had been guessed. The ten minutes of log that the manual promised were kept only for a peer that had *read* the log in the last 5 s. For one that said nothing, the log reached 20 s behind a checkpoint,
and there is a checkpoint about every 20 s. So under any steady writes, an absence of over some 40 s cost a whole copy, at any size. Small tests never showed it, since their copies take a second.

**The fix** is in `replica/keeper/space.rs`. The log is kept for ten minutes for any peer that has not said that it holds it. That is a bet on a peer that may never come back, so it is the first to give way:

- It takes no more of the disk than it leaves free, and nothing that pins or change logs are close to needing.
- Once a peer has lost its place, no more is kept for it than before, until it has one again. So a dead node costs its peers disk once, and not for good.
- What a peer is reading or copying is kept for an hour, as it was for a move. A large copy that took over ten minutes used to start again, which is one half of K42.

A node now warns when it drops log that a peer may need, and says why.

**The tests** are `a_zone_that_was_away_for_minutes_catches_up_from_the_logs`, with a cut and with a stop, and `the_log_for_a_peer_that_is_away_leaves_half_of_the_room_and_is_not_kept_once_it_is_of_no_use`.
Simulations that shrink their limits keep 20 s, so that they still come across copies.

**What it costs.** Disk for up to ten minutes of log while a peer is away. A node that restarts meanwhile verifies all of that log before it serves.
