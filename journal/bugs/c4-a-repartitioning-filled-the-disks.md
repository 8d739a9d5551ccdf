# C4: a repartitioning filled the disks by itself

**How it showed.** With no client writing, the transfer to new partitions took the reserve and then all the rest, and not even an index could be deleted
(`testing/reproducers/storage/repartitioning_overruns_the_reserve.py`, `testing/reproducers/storage/repartitioning_fills_disks.py`).

**The cause.** Room was looked at before the change began, and never again.

**The fix.** No stride is taken while writes are refused, or while any node that gets new partitions is short of space, unless that node has been given up for lost.
The transfer goes on by itself when there is room.

**The test.** `a_repartitioning_waits_for_room_and_leaves_some_to_delete_an_index`, with three small disks and with one.

**What it cost.** One disk that stays short holds the change up, and until it ends the documents that were transferred are kept twice. No format or message has changed.

## Attacked

One short disk does hold the change up for as long as it is short, but it does not block the cure: in the simulation, that node was removed meanwhile, and the change then ended.

## The script lost its ballast

On `a26c20ab`, `repartitioning_fills_disks.py` saw no repartitioning, and we blamed a change to the disks' reserve. That was wrong. The nodes' logs show one that took 4.8 s, and had ended before the script looked.
The script had kept the transfer busy with 70 tiny indexes, each of which cost a second at its copy rate. Since `bf6ccccf`, a stride is charged only for the bytes that it moves.

Each replacement ran on `561f1393`, and on that build without the fix above:

| What keeps the transfer busy | With the fix | Without it |
| --- | --- | --- |
| 140 MB of noise | Holds | **Holds too,** with 33 MB free. Too little of the load is left to be transferred. |
| **280 MB that compress to nothing,** which again take 70 s | Holds, with 122 MB free | Fails, with three disks full. |

The script now also insists that the disks fill while the transfer is under way. Its verdicts are unchanged.
