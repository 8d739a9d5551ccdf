# R4: The advice to start a member with an empty disk lost writes

**Who found it.** An independent test of recovery.

**How it showed.** An operator who knew that one disk was an older copy took the way that had no condition, and lost 30 documents in silence: `testing/reproducers/consensus/advice_to_start_an_empty_member_loses_writes.py`.

**The cause.** An empty disk beside an older one is two losses of state. The advice tied only `--without-seed` to that condition.

**The fix.** The log, the status and the manual first say to start the member with its disk. They then say what any other way can lose, and give both under the one condition. The members cannot tell an older copy from a disk that is behind, so they cannot refuse by themselves.

**The test.** The simulation's `identity.rs` checks that the status offers an empty disk only after the condition.

**What it cost.** Nothing.
