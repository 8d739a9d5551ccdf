# A claim is synced before it is told

> **In short.** A member writes its claim of a seat to a file of its own before anybody hears of it, and from cluster version 10 no wall clock counts. Grants are synced too, unless the disk fails or hangs.
> This replaces the last design of [one-process-for-a-seat.md](one-process-for-a-seat.md).

## The problem

[Version 9 knew](../bugs/v9-a-clock-that-goes-back-hides-a-fork.md) that a member which forgets a claim of its own can hide a fork of tenures. It numbered claims by the wall clock, and listed the rest as shown only by the model.
`replaced_member_splits_the_cluster.py` then showed it on real processes, without any race. A full disk holds the window open for as long as one likes, since a member claims its seat and grants others theirs before its first write.

| Step | a1's list | The replaced c1's list |
| --- | --- | --- |
| b1's seat is vacant, and c1 has been replaced | a 1, c 2 | a 1, c 1 |
| a1 restarts with a full disk and a fast clock, and finds the old c1 | a 9, c 3, in memory only | a 9, c 3 |
| a1 restarts with all put right, and b1 returns | a 2, c 2 | a 9, c 3 |

The last list on the right is later in every seat. So b1 takes it whenever it meets the old machine, and the two elect a leader while a1 and the new c1 have another.

## The options

The numbers are from `testing/spec/src/succession.rs`, with two restarts and four claims unless they say otherwise. No clock plays a part.

| Option | What came of it |
| --- | --- |
| Nothing is saved | It breaks. The search found that after 14 million states. |
| The claimant syncs its list, and every peer forgets what it has granted | It holds, with all properties of progress, in 26.4 million states. With the doubled seat as the vacant one it is safe in 14.2 million. Without late fences it is safe with five claims (61.1 million), and with three restarts (57.6 million). |
| The same, and grants are synced | It is safe in 27.7 million states, and in 37.1 million if one member's disk takes no grants. |
| The same, and a member that cannot sync a grant gives none | Not built. A member whose disk fails or hangs would keep both peers from restarting, and a hung one is still heard, so its seat is never vacated. `a_replica_whose_disk_fails_drops_out_and_returns_by_itself` forbids that. |
| Claims go in the Raft log's ballot | Not built. It needs no new file, but a member with a full disk could claim nothing, and a peer with an empty disk waits for that claim. |

The third was chosen, and it falls back on the second. A member waits for the sync of a grant until that fails, or for the four seconds after which its disk counts as stalled. It then answers from memory.

That is safe for this reason. Whatever a member forgets, it forgets at a restart, and it then works with nobody before it has made a new claim. That is above all of its earlier ones. So no list from before the restart can pass for a later one.
Such a list is either earlier, or shows a fork, which has its holder recover again.

One thing could upset that. A fork raises a seat's number by one, so two forks that a member has forgotten might overtake its next claim. Claims therefore go in strides of 1,024. The model holds without them, even with five claims (61.3 million states), so they are only a margin.

The guess at the outset was that the fence was as much at fault as the claim. It is not: the model needs no synced grants. They spare the recoveries that a forgotten grant would cause.

## Full disks

`coordinator/tenures` has two copies of the list in 8 KiB, and is overwritten in place (`platform/in_place.rs`). The first draft wrote the first copy first. Then a crash between the two, and a torn write at the next start, would have taken back a list that had been loaded and told.
So the copy that a load would take is written last. A load also syncs the file, since a killed process may have left its claim in the page cache alone.

The file is made at a member's first claim. Btrfs and ZFS need room to overwrite. There a member that restarts on a full disk claims nothing until it has room, and says so. It could not take part anyway, but a peer with an empty disk waits for it.

## Beside version 9

No message has changed. A claim is above whatever number the seat had, be that a time or not, and version 9 does the same. It ignores the file. A member that goes back and returns takes in the lists of both the file and its ballot.

The first version of the fix took each upgraded member for cured at once, since the argument above is about one member's own claims. That was wrong, and an independent test showed it with all clocks right (`upgraded_member_splits_the_cluster.py`).
The claims that version 9 had forgotten are that member's too. They are numbered by the clock, and the new build's first claim, one stride above the ballot's, was below them. So the upgrade itself could split a cluster. The model has no members of two builds.

| The floor of a claim | Verdict |
| --- | --- |
| Always 2^60, which no clock reaches | A member that went back would find its seat's number ahead of its clock, and be as unsafe as with a stopped one. |
| Always the wall clock | It is safe, but never gets above a claim that version 9 made with a fast clock. |
| The wall clock at cluster version 9, and 2^60 from version 10 | Chosen. During an upgrade a member is at least as safe as it was, and afterwards no clock counts. |

A directory that does not know its version yet, as at a founding, takes the clock too. It has made no earlier claim, so any number would do.

## What it costs

- A recovery waits for two more saves in a row, the claimant's and then its peers'. Each is two syncs of 4 KiB, and two that have nothing to write.
- Beside a peer whose disk has only just begun to hang, a recovery takes some seconds longer.
- The clock also covered a member whose disk went back to before a claim. With three voting seats its peers now remember that claim. Beside a vacant seat, while the address leads to a replaced machine too, that is two older disks at once, which the guarantees exclude.
