# A forced promotion missed a snapshot that had no beacon yet

**Who found it.** An independent test of the operator's tools.

**How it showed.** The source died within a second of its first snapshot beyond a gap. The follower kept 1 of the 101 documents that a restore gave.

**The cause.** Followers knew of snapshots only by the beacon, which is written a turn later.

**The fix.** Before it settles for less, a forced follower looks among the manifests, as a restore does. That also gets it past a damaged beacon.

**The test.** `forced_promotion_ignores_a_snapshot_without_a_beacon.py`.

**What it cost.** A listing of the log, at a forced promotion beside a gap.
