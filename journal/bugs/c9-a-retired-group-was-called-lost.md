# C9: a group that had just been retired was said to have lost two disks

**How it showed.** The review saw it once, and has no script for it.

**The cause.** An epoch is lost if all of a set's peers lack it. A retired set has no peers, so that held.

**The fix.** It takes at least one peer (`keeper/gap.rs`).

**The test.** `an_epoch_is_lost_only_if_there_are_peers_and_all_of_them_lack_it` tests the rule, and not the race.

**What it cost.** Nothing.
