# E27: lost epochs were sealed again, and nothing showed it

**How it showed.** It was suspected after [E15](e15-nameless-directories-and-epochs-sealed-again.md), and the simulation showed it. One member is frozen while the other two acknowledge a write. The data nodes go down,
one of the two loses its disk and the other goes back to an older copy. The frozen one wakes with its watermark, so a few epochs are sealed. When the data nodes return, the coordinator is as far as they are,
and the cluster goes on with two histories mixed. That takes one lost disk more than the promises allow, but it should not be silent.

**The cause.** Epochs were compared by their numbers alone.

**Why waiting cannot cure it,** by reasoning. A leader could ask the replicas before it seals. But the sleeper's log may end with seals that were never committed, and were overwritten in the others' logs. Those are committed by the
first entry of the next leader, which the replicas need in order to register at all.

**The fix.** Each epoch has a fingerprint, a hash of its seal and of the fingerprint before it. Partitions report that of their last epoch. A member that has another does not count the report, gives no watermark,
seals nothing, and says that the cure is `salvage`. A partition takes no record that follows another epoch than its own, neither from the coordinator nor from a peer, so the evidence outlasts any restart.
An acknowledged epoch is on two replicas of every partition, so the watermark cannot go on without one that knows better.

**The test.** `lost_epochs_that_were_sealed_again_are_told_from_those_that_the_replicas_have`, in `testing/sim/tests/identity.rs`, with each member as the sleeper. It failed first.

**What it cost.** About 20 bytes in each sealed epoch and 15 in each report of a partition. It changes messages and the partitions' logs, so it holds from cluster version 7 on.

**What is left.** The epochs are still sealed again, and it is the mixing that is stopped. The loss has to be accepted in any case.

## Attacked

**`salvage` left out acknowledged writes that it was given.** A replica that was behind had applied the new epochs, and so had got further than the one with the lost ones. The records were pooled by number, and the indexes came from the
coordinator's log, which had the new history too. Of 40 acknowledged documents in an index that a lost epoch had made, it found none.

It now compares the fingerprints first (`partition/histories.rs`). If a replica has another epoch than the coordinator above its horizon, and fewer than two of its partition have the coordinator's, then that log is read only up to there,
and no replica's records of its later epochs count. Otherwise the cluster may have acknowledged the coordinator's, and the other is given up. The test is
`a_salvage_prefers_lost_epochs_to_those_that_were_sealed_in_their_place`, which failed first. It costs one more reading of the partitions' logs. If the coordinator took a snapshot within those few epochs, the indexes still come from that.

**No false alarm was found.** Real processes under writes went from `de33e19` to this build, back, forward again, and finished the upgrade. Then came a kill, a disk from version 6, an empty disk, frozen members, a replacement, three more nodes and a kill of all.
No acknowledged write was missing. Thirty random seeds of each of the four ranges passed.

A replica knows its fingerprint only once it has applied an epoch. But a checkpoint is never above the horizon, so after a restart there is always one to apply. A story with a flush in every epoch bore that out.
