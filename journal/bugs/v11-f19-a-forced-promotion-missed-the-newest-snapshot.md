# A forced promotion missed a snapshot that had no beacon yet

**Who found it.** An independent test of the operator's tools.

**How it showed.** The source died within a second of its first snapshot beyond a gap. The follower kept 1 of the 101 documents that a restore gave.

**The cause.** Followers knew of snapshots only by the beacon, which is written a turn later.

**The fix.** Before it settles for less, a forced follower looks among the manifests, as a restore does. That also gets it past a damaged beacon.
It was not enough, since a small snapshot ends before the log has the segment that a follower needs with it. So a backup's snapshot now waits for that, for ten seconds at most.

**The test.** `forced_promotion_ignores_a_snapshot_without_a_beacon.py`.

**What it cost.** A listing of the log, at a forced promotion beside a gap. A small snapshot of a backup takes up to a second longer.
