# E15: a directory without its identity passed for new, and lost epochs were sealed again

## How it showed

Both were suspected from reading, and three stories in `testing/sim/tests/identity.rs` then showed them.

- With both copies of `identity` gone, another cluster's member was let in, and the cluster took no more writes. Another cluster's replicas were taken for this one's.
- After the coordinator had lost epochs, as in [A17](a17-a-rolled-back-coordinator-was-silent.md), a leader that heard no replica sealed them again, and nothing showed the loss afterwards.

## The cause

Nothing but those two files was asked whose a directory is.

A leader that has restarted seals once its watermark is back, as that takes reports from a majority of every set. But a follower passed its own watermark on with each request,
also when the reports had shown it that the log was short.

## The fix

A member without an identity takes its cluster from its log. Where there is no such log, each replica's own log is asked, once the node has joined and before it writes an identity.
From cluster version 7 on, every record names its cluster. A replica whose last record does not name this one is marked as wrong. It answers nothing until it has been copied from a peer, and its files stay until then.

A follower passes its watermark on only once it would give that to a gateway, which it does not while its log is behind what the replicas reported.

## The test

`another_clusters_directory_does_not_pass_for_an_empty_one_without_its_identity`, which has a third case now, `another_clusters_replicas_are_copied_anew_if_nothing_says_whose_they_are`
and `lost_epochs_are_not_sealed_again_on_the_word_of_a_follower_that_knows_better`. All three failed first.
`members_that_have_all_lost_their_identities_go_on_by_their_logs` guards what worked before.

## What it cost

Each record of a replica's log is about 10 bytes longer, which is a change of format in version 7. Until then, a node that is no member, and has lost both copies of its identity, is copied anew even if its files were sound.

Up to six lost epochs can still be sealed again while no member hears any replica, if a member or a gateway has slept through the loss with its old watermark.
[Their fingerprints now show that](e27-lost-epochs-were-sealed-again.md).

## Attacked

On six real nodes, both copies of the identity were removed from one member, all three members, and one and two of a set's other nodes. Each time the cluster came back with every document.
Removed from all three nodes of a set that has no member among them, the set stayed down, as at first no replica could say whose it was, and none would lend to another. That is why the records now name their cluster.
The test is `a_set_whose_nodes_have_all_lost_their_identities_comes_back`, which failed first. At version 6 [an operator vouches for one of them](../../docs/troubleshooting.md#when-a-file-is-damaged), which was tried too.
