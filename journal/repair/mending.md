# Who is right when replicas differ, and how a replica is mended

> **In short.** Postings leave a partition only once a second replica has derived the same. A damaged replica is replaced by a copy that is checked
> before anything is deleted.

## The problem

A review reproduced two ways in which one flipped bit did lasting harm.

1. **Wrong postings won a vote.** A partition's replica made wrong postings from a damaged document, and the group in its zone logged them. The
   group of a third zone, back from a restart, fetched that epoch from the same place. Replicas compared digests every two seconds, and
   two against one won. So the only right group deleted itself and copied a wrong one.
2. **A sound node copied a damaged one for ever,** 2,203 times in 40 s. It deleted its own store first, always asked the same peer, and told nobody.

[Verifying every read](verifying-reads.md) of a segment takes away the bit that started both. But a bit can also flip in memory, after every checksum, and the
vote and the copy would still have been wrong. So they had to be right by themselves.

## Agreement

| Option | What it does | Why or why not |
| --- | --- | --- |
| Votes with provenance | Each group notes which replica of each partition fed it, and two with a source in common are one vote. | The right group survives, but the two wrong ones go on answering. If all three were fed by the wrong replica, nobody even differs. |
| The same, and the partitions arbitrate | Groups that differ ask all the partitions what the feed should have been. | It mends the two, after seconds of wrong answers. If all three are wrong, there is nobody to copy, and the feeds are gone after six seconds. |
| Groups fetch each feed twice | From two zones, and compare. | It doubles the calls that [grow with groups times partitions](../scale/a-thousand-nodes.md). |
| **A partition confirms before it sends** | Its replicas tell each other a digest of each epoch. A feed or a result leaves only once one peer has the same. | Nothing wrong reaches a group, so there is nothing to undo. It takes six small calls for each partition and epoch. |

Only the last was built. The first three were reasoned about, and the first two cannot keep promise 2.

The wait is less than it seems. The watermark needs two replicas of the partition in any case, and each keeps a request waiting at its peers, so
a digest travels one way and is not asked for.

We measured the worst case, in which each write is an epoch of its own: 1,000 writes one after another, on three nodes with four partitions and four groups.
These were debug builds of `bee41b2` and `16c9dab`, side by side on a very busy machine, three times.

| | Median, ms | p99, ms | CPU for each epoch, ms |
| --- | --- | --- | --- |
| Before | 15.9, 14.3, 15.6 | 32, 30, 31 | 7.7, 8.0, 7.5 |
| Confirmed | 16.0, 13.8, 15.1 | 32, 31, 32 | 8.5, 8.4, 8.1 |

So a nearly empty epoch costs 8% more. The calls do not grow with the edits in it. Between real zones an edit should wait for one more trip one way, which we have not measured.

**Groups no longer vote.** Their digest had only ever been a hash of what they were sent. The checksum that the partitions confirm now goes with the
changes, through relays and peers' logs, and a group checks it before it logs them and when it applies them.

**A replica that differs tries again before anybody is judged.** What is not confirmed stays out of the checkpoint, so it can close, open and
replay its log. That cures a bit that flipped once, with no copy, and even with the third replica down: both of the two do it, in turn.

**Only two independent peers outvote one.** If the replica gets the same again, then its files or its machine are at fault, or both its peers' are. The
latter is believable if one peer is a copy of the other. So each store has a *lineage*, which says which node applied which of its epochs. The peers are one
witness if they have some epoch from the same node and this replica has it from another. They are also one if their record differs from this
replica's and either may have borrowed it. Nobody can then tell who is right. The replica keeps its files, stops answering, and says so.
We first meant to give each store one number for its origin. But after two moves all three would share it, and nobody could be outvoted again.

## Copying

A copy arrives in `copy/`, beside the store, and each file is checked there. One small file then commits to it, and whoever finds that file
after a crash finishes moving the rest in.

- **The old store goes first only if the disk has no room for both,** if that makes enough room, and once the lender has verified all of its own.
- **The old log goes only if the lender holds every epoch that this replica ever reported.** Until then the closed replica still lends it, since
  the only sound peer may need it to catch up.
- **A lender that fails is asked last.** It verifies what it lends, and so finds its own damage. If the borrower finds some all the same, it has
  the lender verify its store. The lender does not take its word, since the borrower's own disk may be at fault.
- **Files that are here already are kept,** whether from an interrupted copy or in the old store. The peer with most of them is preferred.
  Replicas flush at different moments, so the old store helps mostly when it came from the same peer.
- **A damaged log costs no copy,** if a peer's log reaches back to this replica's checkpoint.
- **A replica is mended within its node's incarnation.** Before, damage found while running closed all of the node's replicas.

With two replicas damaged, both copy the third. With all three, nobody lends and nobody deletes, each tries its own files again every 20 s, and one
sound disk put back mends the rest. We did not build a repair from the sound parts of three damaged stores. Their segments differ, so it would have to go row by row.

## What went wrong on the way

- **A peer that has restarted has forgotten the digests before its checkpoint,** so a replica that is further behind must pass over those epochs. At first it
  did so on that peer's word, racing the other peer's digests. A replica with a stuck bit then doubted epoch 294, 295 or 296 by turns, never the
  same one twice, and was never judged. Now it waits for the other peer, and remembers all its digests over a second try.
- **A stalled partition made every group look guilty.** With one replica left it sends no feeds, so `held_by` named all groups. It now leaves out those whose replicas stand level.
- **The review's script lost the file that it was flipping bits in,** in three runs of three. The damaged replica had been mended from a peer so young that it had no
  checkpoint yet. An empty checkpoint is no better store, so a replica now waits for a real one as long as both peers are well.

## What the simulation finds

Two faults are new. `FlipInMemory` flips a bit of some postings between any two checksums. `RotWhileLending` damages segments just as a node returns from
a long absence, and watches that the node is never without its stores and never gets a damaged one.

| Planted bug | First seed that fails | How it showed |
| --- | --- | --- |
| `feed-before-confirmation` | 8 | A wrong total |
| `changes-unchecked` | 29 | A wrong score |
| `store-deleted-before-copy` | 61 | A node was without its store |
| `damage-copied` | 66 | A sound node came to have a damaged store |

That was at `5ab6955`. Each also fails one or two of the stories in `testing/sim/tests/mending.rs`.

## What is left

- A wrong *document* that one replica has worked out can be read from it in the moment before a peer's digest arrives, or while it hears from neither peer. Reads do
  not wait for confirmation, because they must go on with two replicas down.
- A bit that flips in a memtable after its digest, and is flushed under a good checksum, shows only when that document is next edited. In a group it never shows.
- A copy and its original confirm each other, since the set must go on without the third. A mistake that they share reaches the groups.
- An epoch about which one peer differs, and which the other has forgotten, is applied again and then passed over. Its feeds go to nobody.
- A copy resumes by whole files.
