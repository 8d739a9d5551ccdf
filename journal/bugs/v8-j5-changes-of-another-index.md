# J5: `_changes?after=EPOCH` gave the feed of another index

**How it showed.** Found by an independent test of the feed. A follower of an alias missed a delete for good after a switch.

**The cause.** Only a cursor was checked against the index.

**The fix.** The name must have meant the same index at that epoch, or the answer is a 410. A higher floor for new indexes would have missed aliases.

**The test** is `an_epoch_at_which_the_name_meant_another_index_is_refused`.

**What it cost.** If the same alias is put again, an earlier epoch that has no pin gets a 410 too. Cursors do not.
