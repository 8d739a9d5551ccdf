# Simulating the cluster

> **In short.** Whole clusters run under seeded faults. Each request leaves a document that shows where it came in the history, so every answer can be
> checked against a plain map.
>
> **Since then.** One run in 16 [waits out the life of idempotency keys](../writes/made-up-ids.md).

`testing/sim` runs the production nodes in the [simulated world](simulated-world.md), under seeded faults, and checks
every answer. What it found is in [bugs-found.md](bugs-found.md).

## Knowing the true history

**Problem.** Several clients write the same six documents, and about one request in twenty gets no clear answer. To
check a read we must know which of those were applied, and in what order.

**Options**, reasoned about only. Reading the coordinator's log would trust the code under test. Searching for an order
that fits, as linearizability checkers do, is exponential and explains a failure poorly.

**Choice.** A request begins its work in each partition by storing a *witness*, a document that nobody else writes. The
witnesses left at the end give every applied request's epoch and, by their seqs, its place. That order is replayed on a
plain map, and every result and read must equal the map's at its epoch. Witnesses are ordinary listings, so they move
every count and BM25 score, and a read at a wrong epoch rarely looks right. The checker takes one fact from the
implementation: a partition numbers one request's versions consecutively.

## Getting far in half a second

A run has 50 s of faults, and 77 simulated seconds in all on average. Idle time is cheap and requests are not, so
clients doze, and are stirred just before a fault begins or ends. All time constants are the production ones. Sizes are
not: `Host::limit` divides those of log files, memtables and the coordinator's log tail by 512 to 16,384, since otherwise
a few hundred writes would never roll anything over. The seed test fails if any of 24 landmarks is never reached.

Seeds 0 to 9,999 passed at the commit "Cut the power while a simulated cluster forms": 214 simulated hours, at 0.49
CPU-seconds a seed. They checked 1.45 million acknowledged writes, 507,000 refused ones and 96,000 unanswered ones, and
3.4 million fresh, 35,000 stale and 400,000 pinned reads. On the way they made 1.3 million checkpoints, 77,000 merges
and 341,000 coordinator snapshots, trimmed 4 million log files, dropped expired slices 150,000 times, and copied 19,000
replicas with 27,000 pins.

## Planted bugs

`testing/sim/planted/hunt` applies each patch and runs seeds from 0 until one fails. It was run twice, with small changes
to the workload and to the search code in between. Any change draws all seeds anew, so the two show how much luck is in
one such number.

| Bug | Seeds, first | Second | How it showed the second time |
| --- | --- | --- | --- |
| Staging is acknowledged before the sync | 20 | 14 | No recovery after healing |
| An epoch is reported before the sync | 3 | 13 | No recovery after healing |
| A replica answers above its epoch | 2 | 3 | A wrong hit |
| The watermark is not written back | 5 | 26 | A read is not fresh |
| A restarted member does not wait to rejoin | 12 | 1 | An acknowledged document is not seen |
| Stagers' incarnations are not checked | 2 | 368 | No recovery after healing |
| A resubmitted proposal is decided again | 1 | 3 | Deleting an index finds it gone already |
| Replicas ignore pins | 1 | 1 | A live pin is missing |
| No second look at the clock before a stale answer | 25 | 68 | A read is more than 5 s old |
| A request that was refused stays in its batch | 1 | 4 | A refused write was applied |

Three faults were written with such bugs in mind, and we did not measure how the hunt does without them: links that
flicker while members restart, disks wiped in turn under a gateway that is held up, and disks that stall for longer than
the coordinator remembers epochs before their power is cut. The last is needed because a replica that loses recent
epochs simply derives them again. The stories for traps 2, 3, 4, 6 and 9 in `tests/traps.rs` each fail with their bug.

## Splitting terms

A run writes too little for any term to be found hot, so a client proposes placements and the production sweeper does the
rest. A reissue changes the order of ties, and no client is told of it. The reference could have accepted any order among
ties, but that would have weakened the check of every sorted page. Instead it reads each reissue from the partitions'
log, and holds it to this: the document is live, the seq is new, and nothing else changes. Seeds 0 to 399 passed at the
first try; the first hundred made 2,362 placements and 2,272 settlements.

These bugs were switched on one at a time in one build, and the first three are kept as patches:

| Bug | Seeds | How it showed |
| --- | --- | --- |
| A placement is settled before its last documents are reissued | 2 | Later sweeps never end |
| A pinned epoch's splits are forgotten | 2 | A total that is short |
| A placement misses the earlier batches of its epoch | 11 | A wrong score |
| A sweep starts before its placement is visible | **Not in 300** | |

The last needs a term that no visible document has, so it has a story of its own, which fails with it:
`a_placement_is_not_settled_while_writes_that_came_before_it_are_yet_to_be_visible`.

## What it does not check

- **Latency**, beyond the timeout. In 400 seeds with one node or zone at fault, one unpinned read took over 200 ms (330
  ms, among broken connections), and 58 other calls that were not reads took over 700 ms. The worst took 3.0 s, behind a
  connection that the simulator leaves dead after a power cut. Most of the others that we looked at, up to 2.6 s, had a
  coordinator member behind a network slowed by 118 to 331 ms. **A leader that is slow but alive is not replaced.**
  Searches under an idle pin took up to 1.2 s, waiting for an election.
- The ten minutes for which keys and deleted documents' versions last, since runs are shorter.
- HTTP, large documents and large indexes, clusters of one node, and races between threads.

## New seeds at version 10

Batches of 30 or 60 were run in all eight ranges, from the offsets 3100000 and 3200000, on four builds from c619ccb6 to 1476fd09. Of 1500 seeds, 1499 passed, and 420 of those were on the last build. One batch of 60 was stopped for want of cores, and one at the end of the time. Neither is counted.

Seed 4003100003 failed. It wiped a member and then moved it beside a vacant seat, for which the manual has an operator's step. To let such a member record itself would weaken a guarantee, since the survivor could then lose its disk and recover from the old machine alone.
So the simulation now takes that step, once the cluster has failed to recover and the status advises it. A second reader checked the change.
