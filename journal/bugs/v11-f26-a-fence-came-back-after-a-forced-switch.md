# A lifted fence came back after a planned promotion was forced

**Who found it.** An independent test of the fixes of followers.

**How it showed.** Registering the backup fenced the source anew.

**The cause.** The source knew only the planned claim's name, and the store had the forced one.

**The fix.** A fenced source goes on looking for its successor's forced claim, and notes that name. To delete both names was dropped: a follower that is forced after the fence was lifted must still fence its source.

**The test.** `lifted_fence_comes_back_after_a_planned_promotion_was_forced.py`.

**What it cost.** A source that never saw the forced claim is fenced once more, and is lifted again.
