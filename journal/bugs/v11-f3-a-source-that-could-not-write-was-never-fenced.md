# A source that could not write to its repository was never fenced

**Who found it.** An independent test of followers.

**How it showed.** The store refused the source's uploads. After a forced promotion both clusters took writes, though the source read the bucket every second.

**The cause.** The only look for a claim was part of the backup's turn, and no turn began until a probe had been written. A look that failed counted as no claim.

**The fix.** While a backup is behind or has an error, every gateway watches for the claim in a loop that only reads, and proposes the fence itself. The turn's own look is no longer dropped when the save ends first, and its failure is the backup's error.
A claim that is damaged fences too.

**The tests.** `fence_is_not_seen_by_a_source_that_cannot_write.py`, and the model `promotion`.

**What it costs.** One read every two seconds for each gateway, while a backup is behind.

**What would have gone wrong.** Such a watch would also fence for a planned promotion, whose follower could never get the last writes. So a planned claim names its stream, and only a turn that has saved to that honours it.
