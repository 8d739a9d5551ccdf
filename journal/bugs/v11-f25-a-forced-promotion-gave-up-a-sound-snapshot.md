# A forced promotion gave up a sound snapshot

**Who found it.** An independent test of the fixes of followers.

**How it showed.** The newest snapshot beyond a gap had been deleted. The follower fell back, and kept 1 of the 101 documents that an earlier snapshot and the log had.

**The cause.** The cure of K39 tried only snapshots after the one that had failed.

**The fix.** It tries each one after its last sync point, the newest first, and remembers those that have failed.

**The test.** `forced_promotion_gives_up_a_sound_snapshot_beside_the_newest.py`.

**What it cost.** Each damaged snapshot is loaded as far as its damage.
