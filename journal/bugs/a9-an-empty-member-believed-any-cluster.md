# A9: an empty member believed any cluster

**How it showed.** A cluster was founded anew at the same addresses. A gateway that was left over gave it the old watermark, so it never served.
A node with an old directory was let in, and its documents were served. See `testing/reproducers/consensus/empty_member_believes_another_cluster.py` and
`testing/reproducers/consensus/old_clusters_disk_is_served_by_the_new.py`.

**The cause.** Clusters were compared only if both sides had one, and an empty disk has none until it registers. A node also took the name that
came with its registration, without looking at its own. The same gap let an empty member recover from another cluster's log.

**The fix.** A process that has no cluster refuses every caller that has one. The exceptions are recovery and Raft, which tickets and the fence
guard, and two questions about its health. It calls no node that has a cluster until a majority of its seeds agree on one, and deals only with that one
from then on. A registration that is answered with another cluster's name is an error. A connection between two clusters is closed, so that
the name is looked up again.

**The test.** `a_new_cluster_neither_believes_nor_admits_a_node_that_is_left_of_an_old_one` and
`an_empty_member_that_is_led_to_another_cluster_takes_neither_its_log_nor_a_place_in_it`, in `testing/sim/tests/identity.rs`. Both fail with the
checks taken out. Both reproducers hold.

**What it cost.** A node with an empty directory must reach two members, where one used to do. One that has seen a cluster at its seeds
must be restarted to join another there. No format changes.

## Attacked

A directory whose `identity` was deleted or damaged passed for an empty one. A member with another cluster's log then joined, and as its term was higher, its
log could take the place of the cluster's own. The identity is now saved twice, and either file stands in for the other. An upgraded node writes
`identity-spare` as it starts, and the previous build ignores it. That costs two more syncs whenever the identity is saved.
`another_clusters_directory_does_not_pass_for_an_empty_one_without_its_identity` has both cases, and failed first.

A directory that has lost both files, or its only one before the upgrade, was still taken for a new one, until [E15](e15-nameless-directories-and-epochs-sealed-again.md).

Run on one `serve`: a directory went from `de33e19` to this build and back, with `identity-spare` in it, and kept its documents.
