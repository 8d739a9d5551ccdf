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

**The test.** `lost_epochs_that_were_sealed_again_are_told_from_those_that_the_replicas_have`, in `crates/sim/tests/identity.rs`, with each member as the sleeper. It failed first.

**What it cost.** About 20 bytes in each sealed epoch and 15 in each report of a partition. It changes messages and the partitions' logs, so it holds from cluster version 7 on.

**What is left.** The epochs are still sealed again, and it is the mixing that is stopped. A replica that was behind may have applied the new ones, and `salvage` does not compare fingerprints, so it may take that copy
for the newest. The loss has to be accepted in any case.
