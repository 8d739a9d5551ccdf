# J14: A refused switch left its index

An independent test of tasks began a second switch of one index. It got its 400, but its destination stayed, and blocked the retry.

## The cause

The destination is made before the coordinator looks for a rival, or for room for the task.

## The fix

From cluster version 9, the job says that it has made the index, and the coordinator deletes that in the epoch of the refusal, unless somebody has come to use it.
To claim the source first would have reported a bad mapping only in the task, and a check at the gateway would have left the race.

The test is `a_switch_that_is_refused_for_a_rival_leaves_no_index`. The index exists for some epochs.
