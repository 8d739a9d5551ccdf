# A hole in the log harmed more than its own epochs

**How it showed.** An independent test of the fixes for S4 and S5 found it, before any release had it. A damaged newest segment stopped the continuous backup for ever, and a damaged oldest one failed every restore from the log.
With a segment missing, a restore of the last epoch gave the state before that segment, with a 200.

**The cause.** Those fixes read more segments than a restore needs, and failed for damage in any of them. The end of the last part without a hole counted as the end of the log.

**The fix.** Wherever a segment is only looked at, a damaged one is a hole like a missing one. The backup goes on from a new snapshot, and the retention removes the file in time.
A restore of the last epoch fails if that lies behind a hole, and names the epoch that can be had.

**The test.** `a_backup_goes_on_after_its_segments_are_damaged_and_lets_them_expire` and `a_restore_of_the_last_epoch_fails_if_it_needs_a_segment_that_is_lost_or_damaged`.

**The cost.** None. A damaged segment that the halving does not meet is still listed as covered, and fails the restores that need it.
