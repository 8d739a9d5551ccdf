# Changing the number of partitions while the cluster serves

> **In short.** To change the number of partitions, which hold the documents, the cluster adds a new set and sends it the rows oldest first, until it
> has caught up with the writes.

## The problem

The number of groups [followed the nodes](regrouping.md), and that of partitions was fixed at founding. A cluster founded with 3 nodes
had 4 partitions for good, so of 24 nodes only 12 could hold documents, and no more than four cores in a zone could apply edits.
Founding with many was no answer: 8 in place of 4 made an edit a quarter dearer, while loading 400 million listings wanted 18.

Regrouping writes every version to the old groups and to the new. That does not carry over. A document's partition decides its
conditions, its version and its seq, so in any one epoch a document has just one.

## The options

Only the last was built. The others were weighed on paper.

| Option | What it has to change | Why not |
| --- | --- | --- |
| Many fixed virtual partitions, packed into few replica sets | The store or the keeper | With a store for each, a small cluster pays for all of their memtables, files and merges. With one store for several, moving one is a split again. |
| Clone a partition by hard links at a sealed epoch; each half drops the other's rows in merges | The store, copying and recovery | A replica that is down at the split needs its parent at just that epoch, which its peers have left behind. Every scan would need to know which rows are its own. And two cannot be joined, since their seqs interleave. |
| Add empty partitions, send them each new row, and reissue the old documents | The partitions and the roster | It was the plan for some minutes, since it is just what regrouping does. But a reissue writes all of a document's postings again, for nothing. |
| **Add empty partitions, and send them the old ones' rows in the order of their seqs** | The partitions and the roster | Every document is copied once, and is kept twice until the end. |

## The choice

A store takes its rows in ascending order of their seqs. That seemed to force a reissue, since new writes would arrive before old rows.
But the new partitions need not get the new writes at once. **They can start from seq 0 and chase the writes.** So each index has a
cursor, and the new partitions have the living rows below it and no others. An epoch moves the cursor, and sends the rows that it
passed and the kills below it. When it reaches the newest seq it stays there, and when all have, the next epoch is the new partitions'.

What that buys:

- **Seqs do not change,** so the groups, the search and clients' `_seq_no` have no part in it. The store gained two small ways to read.
- **A transfer is a function of the sealed order,** like a feed. It is in the digest, so two replicas agree on it before it leaves, and
  it is in the new partition's log. Catching up, copying, mending and moving work for new partitions as they are.
- **The coordinator's state alone decides that all has been sent.** A gateway only says how far to go in one epoch, and can say
  nothing that would leave a row out. Regrouping, by contrast, has to trust a gateway's proof.
- Any number can follow any other, so the same code shrinks.

What had to be thought about:

- **A group with an old roster asks the old partitions,** whose feeds are then empty, and true. So each feed says who owns its epoch.
- **A batch that was sliced before the switch** is turned away as outdated. That is a remembered decision, so its gateway can slice it
  again under a new id and no late copy of the first is applied.
- **A tombstone did not know its own id,** which was only in the dictionary. Now every row's blob begins with its term.
- **The results that are kept for retries** could have stayed in the old partitions, which would then have had to stay for 11 more
  minutes. They are rows, so they are sent along. A partition may so get several for one key, and reads them all.
- **Replicas drop expired rows and deleted indexes at different times,** so neither may decide what is sent. The coordinator names the
  indexes, and an expired row counts as absent.
- **A salvage may find old partitions, new ones that are half filled, and a coordinator that knows of neither.** Each record says who
  owns its epoch, so a partition's own log tells whether it had been filled. A slot comes from the newest that had.

## What went wrong

The first pace was a fixed half megabyte for each round. Two stories in the simulator never ended, because their clients wrote
faster than that and the cursor never caught up. A bulk load would have done the same to a real cluster. A stride now doubles while
the cursor is less than twice as fast as the writes.

Nor did the first version count parcels against the memory. They stay for six seconds at both ends, which at the copy rate is half a
gigabyte for each partition. They were then charged like a bulk load's slices, which [starved both](../bugs/c12-repartitioning-and-writes-starve-each-other.md), and now have a pace of their own.

Seed 3000000513 (at `8a02e38`) found writes standing still for four seconds after a switch. Whether a group has a relay depends on the number of
partitions. One that had just lost its relay went on sleeping until its next direct report was due, and so reported to nobody. It now wakes when the roster changes that.

## What the checks found

The model (`testing/spec/src/repartitioning.rs`, 1,980,169 states) holds with its eight safeguards, and breaks without any one. In the
simulation, seeds from 3,000,000,000 on ask for 1 to 5 partitions whenever a fault begins or ends. A third of them also add and remove
nodes, a third also regroup, and in a third the cluster chooses too. The first 100 passed at the first try, and switched 1,960 times.

Four bugs were planted (`testing/sim/planted`), and each was found within two seeds:

| Bug | How it showed |
| --- | --- |
| A batch that was sliced for the old partitions is sealed | An acknowledged write was lost. |
| A group believes the old partitions' empty feeds | A hit has no document. |
| Tombstones are not sent | A document has the wrong version. |
| Kills are not sent | A backup reads more documents than a search finds. |

The last showed a gap in the checks. At first 12 of 15 seeds passed with it, and the other three only failed to settle. A row that should be
dead is invisible to a get, which takes the newest, and to a search, which asks by seq. Only a backup reads it. So these runs now end with one.

One check does not apply to these seeds, as it does not to those that move or regroup: that a node which returns keeps every store it had.

## The pace of regrouping

It was going to take a day at 400 million. A batch had 100 documents for each new group, and the gateway then rested for three times as
long as the batch had taken. But in a large cluster a write takes 80 ms, nearly all of it waiting for its epoch, so the replicas were
idle for far more than three quarters of the time. Now every sixteenth round has next to nothing in it, which tells how long the waiting is,
and the rest is in proportion to the work alone (`gateway/regroup/duty_cycle.rs`). Transfers are paced in the same way. By arithmetic, 15
groups then get 2,250 documents every 100 ms, and 400 million take five hours. That was not measured.

Groups could be filled by a cursor too, with no reissue, and the old groups would be spared their half of the work. It was not built: the
partitions' seqs interleave, and a group takes each feed as one ascending run.

## Placement

Within one partitioning or grouping the sets are alike, by their hash and by the splitting of hot terms, so counting them does even out size
and load. What counting missed was the disk. Sizes in the roster would have changed it every few seconds on every node. So the node that
receives a replica judges: the lender's offer says how large it is, and if it would eat into the reserve, the node says that it has no
room. The move is called off and goes elsewhere, and the node is asked again when it has room for twice as much. Among equals, a replica now goes to
the node that holds least of any kind.

## From 3 nodes to 24, and back to 6

    NODES=3 SEED=7 bench/scenarios/run up --memory 3G && bench/scenarios/run load 100000
    bench/scenarios/run resize --rate 500 --seconds 200 --grow-to 24 --shrink-to 6

The 32 cores had a load of 70 to 150 from other work. A point in time was held throughout.

| | To 24 nodes | To 6 nodes |
| --- | --- | --- |
| From and until | 20 to 54 s | 89 to 108 s |
| Partitions and groups | 8 and 8 | 8 and 8 |
| A node's live bytes, over the mean | 0.97 to 1.04 | 0.99 to 1.01 |

No request failed, and the referee found nothing wrong. **The search p99 was over 50 ms in 3 of 20 spans,** at worst 81 ms: two while the new groups
were filled, and the one after. The shares leave out old partitions that only the point in time keeps, as they do old groups. With those they were 0.74 to 1.26
in an earlier run.

That run would have fitted the scenario's usual 120 s. **The four that were given just 120 s did not:** two with 500,000 listings and `--memory 1G`,
which throttles transfers and reissues as it does a load, and two with 100,000 at a load of 80 to 170. None failed a request or gave a wrong answer. The last
was `bench/scenarios/growth`, at half of the 2,166 searches a second that it had measured for three nodes on three cores, and its search p99 was 1.2 s.
Other work shared those cores, so **whether the limits hold at half of the capacity is not known.** One reason why they may not: the scenario sends all
traffic to the founding gateways, and each request costs those more once there are twice as many partitions and groups.

## What is not done

- Machines of different sizes get equal shares, unless a disk has no room. A node that is short of space does not give replicas away.
- A change cannot be called off. Partition numbers are not used again, so there can be 65,535 in a cluster's life.
- A transfer goes through the indexes one at a time, with at least one epoch for each.
- There are 256 slots, so beyond 128 partitions some have twice as many as others.
