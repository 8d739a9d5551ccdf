# C8: a node that had been removed went on saying that it was damaged

**How it showed.** Seed 1700000078 of the last release never recovered: b1 stayed `Failed("group-1 is damaged, and must be copied from a peer")`.

**The cause.** b1 found a damaged replica, and then an error of its disk ended its incarnation. Before the next, its removal was completed, so its registration was refused, rightly and for good.
But a node's state was the greatest of its parts' states, and failures compare by their text: what the closed replica had last said came after "b1 has been removed" in the alphabet.
So the node promised a copy that would never come, and only its log told the operator that it could be stopped. The check was right, and the cluster itself was whole.

**The fix.** Once a node will have no other incarnation, because it was removed, refused or superseded, its state gives that reason and no other.

**The test.** `a_damaged_node_that_was_removed_between_two_incarnations_says_that_it_was_removed`, which fails without the fix just as the seed did.

**What it cost.** Nothing.

## Attacked

All that looks at a failed node's reason was read again. On real processes, a node was killed, had its groups' files damaged, was removed and then started: it logged
that it had been removed, and the others stayed green. The seed passes on `a14b2f4`. Nothing was found.
