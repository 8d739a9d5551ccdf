# Checking the protocol in models

> **In short.** The protocol is checked in several small models, each exhaustively, and each safeguard has a test that shows what breaks without it.
>
> **Since then.** There are also models of [moves](../cluster-changes/moving-replicas.md), [regrouping](../cluster-changes/regrouping.md), [repartitioning](../cluster-changes/repartitioning.md) and
> [poison epochs](../repair/poison-epochs.md).

**Problem.** Each trap in the design needs several rare events in one order. Random faults may never find it.

**Options.** One model of the whole cluster was only reasoned about: its states would be roughly the product of those
below. We wrote eight small ones in `testing/spec`, from the code as it stood, with stateright. Each lets its neighbours
do anything that they might. Each safeguard can be removed, and a test shows the history that then breaks a promise.

| Model | Size | States | Safeguards |
| --- | --- | --- | --- |
| Sealing | 1 batch, 2 attempts at once, any number of faults | 98,203 | 7 |
| Keys | 3 requests, 2 bodies | 19,766 | 5 |
| Watermark | 2 partitions and 1 group, 2 epochs | 89,376 | 4 |
| Rejoining | 2 epochs, any number of faults | 102,372 (partition), 42,305 (group) | 5 |
| Freshness | 2 gateways, 2 epochs, any number of restarts | 2,775,086 | 5 |
| Staleness | a bound of 4 ticks | 8,705 | 4 |
| Catalog | 3 epochs | 1,301,813 | 4 |
| Collection | 4 epochs, 2 replicas, 1 pin at a time | 278,941 | 7 |

All take 15 s on two cores. Rejoining also held with 3 epochs (6,433,003 and 1,860,029 states), which takes 38 s more.

**What it found.** A partition could stall for good. Reading the code in order to model it raised the doubt, and the
model confirmed it in 12 steps:

1. C lags below the horizon, but still counts. It stages a slice together with A, and the batch is sealed.
2. C learns that its next record is collected. It closes in order to copy a peer, and its staged slices close with it.
3. A loses its disk, and B restarts. Neither offers a checkpoint until it has caught up, which takes the slice.

So a replica must lend its slices even while its store is closed: `LendSlicesWhileClosed`.

**A wrong guess.** Dropping the reports of a node's earlier incarnations looked like a safeguard. The model holds without it,
because a new incarnation counts only once it has all that was sealed before it registered. That is as well, since a member
that lags behind the log cannot know of the new incarnation.

**Not covered.** Raft and the recovery of its disks; splits and moves, which did not exist then; two processes alive
under one name; and progress, beyond the absence of states in which no replica can move.
