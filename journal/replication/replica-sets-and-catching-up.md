# Replicate groups of shards, and let replicas pull

> **In short.** Many shards are stored and replicated as one *group*, and each replica pulls its next epoch. Every restart is treated alike.
>
> **Since then.** A cluster [can change its number of groups](../cluster-changes/regrouping.md) while it serves, without splitting any.

**The problem.** There are 240 shards of three replicas. If each were its own unit, with a log and a report, an epoch
would cost 720 syncs, and a sync that takes 0.3 ms alone was measured at 49 ms when 720 files shared the disk.

**The choice.** The unit is the *group*: all the shards that one node of a zone holds. It has one log, one store and
one report, and its three replicas hold the same shards. So their logs are identical, record for record, and a replica
that is behind needs nothing cleverer than a peer's log. Partitions work the same way, and both run on one loop
(`replica/keeper/mod.rs`) that differs only in where the next record comes from.

A replica asks for its next epoch; nothing is pushed to it. A frozen replica therefore has no queue anywhere, a slow
one gets larger replies and shares more epochs in a sync, and moving to another zone's feed is just asking elsewhere.
Pushing would save half a round trip an epoch, but needs a bounded queue and a resynchronisation for each pair of
nodes. It was not built.

**Silence.** A subscriber cannot tell an idle feed from a frozen one. Short timeouts would cost 170,000 messages a
second in an idle cluster of 1,000 nodes. So silence counts against a feed only once the epoch is known to be sealed,
which other feeds and the coordinator's receipts tell.

**Incarnations.** Rather than a case for each way in which a disk can go wrong, there is one: any start, and any failed write
or sync, begins a new incarnation, whose replicas count only after reaching the epoch at which it registered.
Registering is not an epoch. The first sketch made it one, and would have deadlocked: with two replicas down the
watermark stalls, sealing stops, and neither could have come back. It is also a compare-and-swap on the incarnation's
number, or a delayed request from a dead process could end the incarnation of its successor.

**What it costs.** A zone can use no more term nodes than there are groups. A partition writes each slice
twice, once staged and once in its log.
