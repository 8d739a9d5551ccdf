# Changing the number of groups while the cluster serves

> **In short.** To change the number of groups, which hold the terms, the cluster adds a whole new set, writes every document to it again, and switches
> at one epoch.
>
> **Since then.** [Partitions can change too](repartitioning.md), and that entry also speeds this up and has placement look at the disks.

## The problem

The numbers of partitions and groups were fixed at founding, and a zone can use no more nodes than there are sets. A
cluster founded with 12 nodes could not use a thirteenth. The way to grow was a backup and a restore, with the writers stopped.

Groups are the hard half. A version has a row in every group that has one of its terms, so many small groups on one node
make edits, disk and searches all dearer. Partitions share nothing, so spare ones cost only some messages and syncs.

## The options

Only the last was built. The others were weighed on paper, by what each would have to change.

| Option | What it has to change | Why not |
| --- | --- | --- |
| Found every cluster with many groups, and pack them | Nothing | A cluster of 3 nodes would pay for 24 or more, for ever. |
| Clone a group at a sealed epoch; each half sheds the other's shards in merges | The store, the search, copying, and recovery | See below. |
| Place versions by their seq, as for a hot term, and reissue the old ones | The search | Until the end, every list is in two groups, and every search takes twice the steps. Prefixes, fuzzy words and the totals of fields would each need a rule for adding the two up. |
| **Add a whole new set of groups, write to both, reissue, and switch** | The roster, the catalog, and the partitions' indexer | It costs as much as loading the documents again. |

Cloning is the quickest by far, since hard links cost nothing, and it was the first idea. But until its merges end, each half
holds the other's terms, and rows whose kills now go elsewhere. Every walk through a dictionary, and the list of all documents,
would have to know which shards are its own at which epoch. A replica that is down at the split needs its parent at just that
epoch, which its peers have since left behind. And two groups cannot be joined that way, so a cluster that shrank would keep its
many groups. Each of those is a chance of a wrong answer.

## The choice

The last option rests on one sentence: **at every epoch some one grouping is complete, and a search knows of no other.** The store
and the search did not change at all. New groups are ordinary replica sets that happen to be empty at a later epoch, so copying,
moving, mending and pins work for them as they are. Reissuing was there already for hot terms, as was the catalog's memory of where
postings used to be. Any number of groups can follow any other, so the same code shrinks.

What had to be thought about:

- **New groups must count from their first epoch.** If they did not, all three replicas could fall behind the horizon together,
  with nobody to copy from. So the watermark waits for them. Their origin is 8 epochs ahead, which gives nodes time to open them,
  and is beyond what a member that is behind with the log may count without knowing of them.
- **A node with no replica heard of the roster only every 3 s,** which would have stood the watermark for that long. It now asks
  every 100 ms.
- **The quorum tracker remembers which set held it back last,** and looks at no other until that one moves. A retired group never moves.
- **The proof that the new groups are full comes from the partitions,** which list the live versions below a seq. Asking the
  old groups would have meant a search of all documents for each batch.
- **Replacing a machine must not set it off.** The first rule went by the smallest zone, so removing a dead node and adding
  another would have cost two regroupings. It goes by the middle one.

## What the checks found

The model (`testing/spec/src/regrouping.rs`) holds with its eight safeguards, and breaks without any one. In the simulation,
seeds from 2,000,000,000 on ask for 1 to 6 groups whenever a fault begins or ends, and in a third of them the cluster chooses too.

Seed 2000000035 found that the filling never ended if an index was deleted on the way while a pin kept it. The partitions went on
listing its documents, each reissue failed by itself, and no other index got a turn. The filling now checks that the index exists
at the epoch that it lists, and gives way when a whole batch fails.

After that, seeds 2000000000 to 2000000399 passed. They switched an index 24,159 times, and checked 67,742 searches made while other
groups were being filled and 10,957 pinned ones in groups that had been left. One check does not apply to these seeds, as it does
not to those with moves: that a node which returns keeps every store it had. A planted bug, which had the new groups replace
versions that they never had, failed all of the first 8 seeds.

## From 3 nodes to 24, and back to 6

    NODES=3 SEED=7 bench/scenarios/run up && bench/scenarios/run load 100000
    bench/scenarios/run resize --rate 300 --seconds 560 --grow-to 24 --shrink-to 6

The cluster was founded with no options, and a point in time was held throughout. The machine's 32 cores had a load of 100 to 200
from other work, so the times say little. The rate was not chosen by measuring the capacity.

| | To 24 nodes | To 6 nodes |
| --- | --- | --- |
| Moves | 33 s | 55 s |
| Filling 8 new groups | 26 s | Not needed |
| A node's live bytes, over the mean | 0.97 to 1.05 | 1.00 |

No request failed, and the referee found nothing wrong in 171,635 answers, 2,160 of them compared with its oracle. **The limits on latency
were missed in 19 of 56 spans of 10 s:** three while the new groups were filled (search p99 up to 90 ms), ten during and after the
shrinking (up to 461 ms, as a test suite started beside it), and six when nothing was changing (up to 169 ms). So whether the limits hold
on a quiet machine is not known. Two earlier runs failed no request either, but were too short for the moves and gave no shares.

## What is not done

The first three were [taken up later](repartitioning.md).

- **Partitions do not split.** The default went from 4 to 8, which is enough for 24 nodes, and then back. On 12 nodes with 2 million
  listings, side by side, 14,400 edits a second took 5.0 cores with 8 partitions, 4.0 with 4, and 3.2 on `2cfd397` (one run, on a busy machine). So a
  cluster that is to grow past 4 document nodes a zone must still say so when it is founded. This trick does not carry over: a document's home decides its conditions and its version, so it
  cannot have two.
- **Placement still counts.** The groups of one grouping are alike by their hash and by the splitting of hot terms, so they are evened
  out by number, each grouping apart. Free disk decides only whether a regrouping begins.
- **It is slow at 400 million listings.** A batch has 100 documents for each new group, and the next waits three times as long as
  it took. That gave 1,700 to 3,900 documents a second here. With 15 groups and writes of 80 ms, 400 million would take about a day. Meanwhile the term nodes need memory for both groupings. Nothing
  larger than the run above was measured.
- A regrouping cannot be called off, and group numbers are not used again, so there can be 65,535 groups in a cluster's life.
