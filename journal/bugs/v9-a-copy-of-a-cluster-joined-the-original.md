# A copy of a cluster joined the original

[A later entry](../cluster-changes/copies-of-a-cluster.md) replaces this fix.

**How it showed.** An independent test of the operator's tools copied a stopped cluster, gave the copy addresses and seeds of its own, and started it while one node of the original was restarting.
A `DELETE` at the copy then deleted the original's index: `testing/reproducers/consensus/clone_joins_the_original_cluster.py`.

**The cause.** Where a seed and the roster differ, a node [calls whichever answers](c2-members-never-met-again.md). The copy's roster had the original's addresses, and the original answered there with the same id.
It took the copy's node for one of its own that had moved.

**The fix.** A member that is not at its seed is asked for its roster. If that has neither the asker's address nor any of its seeds, it is of a twin, and is not called.
The copy's leader also refuses new addresses while such a member answers, since the nodes that it let in would use the original's replicas.

To distrust every roster that has none of the seeds would have been simpler. But the copy's has one as soon as a member has registered, and a gateway may outlive all of its seeds.

**The cost.** One more call for each member that is not at its seed. If all members move at once and an old one is left running, none can register until that is stopped.

**The test** is `a_copy_of_a_cluster_neither_joins_the_original_nor_serves_beside_it`, which failed before.

## What the fix broke

An independent test of the fix changed a stopped cluster's addresses from IPs to names. The old addresses still led to its own members, whose roster had no new seed yet, so it took itself for a copy and never started.
A member now counts as a twin's only if it also introduces itself by the address on record. That costs one more connection. The test is `renamed_cluster_takes_itself_for_a_copy.py`.

## Still open

The same test then started the copy first, but for one data node. The copy read from the original's node of that name: `testing/reproducers/consensus/clone_reads_a_node_of_the_original.py`.

Such a node has no roster to show, and its introduction is the same in both histories. The copy could look for the original's members at their former addresses, and shun what those list.
But that would come too late for the first calls, and fail while those members are down. A cure needs something in the introduction that tells the histories apart, or a command that gives a copy a new id. Neither was built, since both change formats.

A member of the original that has only just started, and has no roster yet, is also taken for the copy's own until it has one.
