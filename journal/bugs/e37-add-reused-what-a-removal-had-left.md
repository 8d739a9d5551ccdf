# E37: `cluster add` reused what an interrupted removal had left

**How it showed.** Suspected by a tester of the operator's tools, from the code. `cluster remove` writes `cluster.json` and then deletes the data. If it is stopped in between, the next `cluster add` gave
that name again. The new node found the removed one's identity and refused to join, and the command showed "not joined" for ever.

**The cause.** A name was free if neither the cluster nor `cluster.json` had it.

**The fix.** Its directory must be empty too. The command names one that is not, deletes nothing, and takes the next name.

**The test.** `a_new_node_is_not_given_the_data_that_an_interrupted_removal_has_left` failed without the fix.

**What it cost.** The leftover is the operator's to delete.

## Restarts on several machines at once

The same tester noted that `cluster restart` does not look at the other zones again once it has stopped its node, as [`cluster replace` does](a13-the-launcher-deleted-needed-disks.md#attacked). That breaks no promise.
The manual has nodes restarted one at a time, and only the commands of one machine share a lock. A second look keeps a disk from being emptied. Here nothing is deleted, and the best that a command
can do on seeing another node down is what it does anyway: start its own at once.

`testing/reproducers/operations/restarts_on_several_machines.py` restarts all three zones at once, ten times, under writes. None of 1,627 acknowledged writes was lost, and the longest time without one was a second.
