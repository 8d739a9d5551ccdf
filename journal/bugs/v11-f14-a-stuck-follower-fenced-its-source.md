# A follower that was stuck fenced its source

**Who found it.** An independent test of followers.

**How it showed.** One segment was lost. After a planned promotion neither cluster took writes until the next snapshot, and the follower gave no `reason`.

**The cause.** [That of F2](v11-f2-a-forced-promotion-left-out-saved-writes.md): the hole passed for the end of the log.

**The fix.** A planned claim waits until the follower is at the repository's end, and has replayed what it saw there first. The claim names its stream, and the source honours it only in a turn that has saved to that. A gap is given as the `reason`.

**The tests.** `planned_promotion_fences_the_source_of_a_follower_that_is_stuck.py`, and `a_planned_promotion_fences_no_source_before_its_follower_can_go_on` for a lost segment, lost changes and a new stream.

**What it costs.** Up to one more round before the claim, while the source still takes writes.

**What is left.** If a file of the last seconds is lost after the claim, both wait for the next snapshot.
