# A follower followed a staging copy of its source

**Who found it.** An independent test of followers.

**How it showed.** A copy of the source's disks ran for twenty seconds before it was given a repository of its own. A later follower loaded the copy's documents.

**The cause.** The copy has the source's number, so its first snapshot replaced the beacon. If it started first, it even went on with the source's stream, and running followers replayed its writes.

**The fix.** The backup's cursor has the members' addresses. If most have changed at once, or another cluster has written its stream, it marks its segments, which no follower takes, and lights no beacon, until its repository is registered again. An original that finds such a segment begins a new stream, which its followers load.
The members' tokens cannot tell a copy, since the original draws new ones at each start too. To save nothing meanwhile would have stopped the backup of a cluster that had only moved.

**The tests.** `follower_follows_a_staging_copy_of_its_source.py`, and `copy_that_starts_first_takes_over_the_followers.py`.

**What it costs.** The followers of a cluster that moves all at once wait for its operator, and then load anew. Their `reason` says so. No wait could replace that, since the original may be down for as long.

**What failed.** At first such a cluster began a new stream at once. That left a gap in the backup of every cluster that had only moved, as the test of clones showed.
A second independent test then lost a source that had moved. A forced promotion took the marked log for a gap, and left out what it had. It now waits, since either choice could be wrong: `forced_promotion_leaves_out_what_a_moved_source_has_saved.py`.

**What is left.** A copy with the very same addresses, on another network, that reaches the bucket first. Nothing tells it from the original.
