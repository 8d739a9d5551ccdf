# Two clones covered one epoch

**How it showed.** A review of backups suspected it. Two servers were started from copies of one directory, and both went on with its continuous backup. A restore gave the documents of whichever had saved last, with a 200.

**The cause.** Each had begun to write a stream of its own, but a restore told logs apart only by their cluster's id, which clones share.

**The fix.** Two streams are of one history if a snapshot names both. Otherwise, a moment that both cover is refused, and so is the last epoch if they were written at the same time. The refusal names a snapshot of each.
The same goes for the epochs that a cluster has passed twice because it was rolled back. To prefer the stream of the cluster that asks would not help a new one.

**The test.** `a_moment_that_two_clones_have_saved_is_restored_only_from_a_named_snapshot` failed before. It is the first to start a real clone.
Under load it once got a 200, which did not repeat. By the code, that is right while the older log has no segment since the newer began, and the test had waited only for their epochs to overlap. It now waits for their times too.

**The cost.** After a clone has run, even briefly, a restore of the last epoch needs a snapshot's name until the clone's stream has expired.

## A snapshot just after the start

A client's snapshot of a clone also named the old stream, until the backup had tried its next save. From that snapshot, the other clone's changes were replayed on this one's documents.
Now it names only a stream that has been saved to since its gateway started, so for a few seconds after any restart a client's snapshot restores only its own epoch. The test is `the_log_of_one_clone_is_not_replayed_on_the_first_snapshot_of_another`.
