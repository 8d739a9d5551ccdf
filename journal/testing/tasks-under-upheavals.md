# Tasks under upheavals

**The problem.** Two classes of bug kept coming back: a name that is resolved twice, and a worker that was paused and then acts on what it knew. Each had been patched case by case, with a story for each case.

**The test.** `crates/jobs/tests/upheavals.rs` runs each of the eight kinds of task on a node that is only a gateway. Just after a random one of that node's messages, it is frozen, cut off or killed, for 10 ms to 70 s.
Meanwhile another client deletes, remakes, moves or switches the task's names, changes its script, changes mappings and blocks, closes points in time, or cancels it. That happens up to three times.

Each index has an alias of its own, which follows it through switches. So the check needs no model of the tasks: every index must have just what clients were told, but for the task's own work.

**What it showed.** With its rig, less one field that the older requests lack, it builds on `bb576157`. There all eight stories fail within six seeds. Five meet J4, and the others a time that changes from page to page,
a cancelled backup that ends in silence, and a cancelled restore that leaves its hidden index. Seed 2276 found [a fault in a new fix](../bugs/v8-a-full-disk-failed-a-switch.md), and seed 3368 [a retry that undid a change of rules](../bugs/v8-a-retried-switch-undid-a-change-of-rules.md). Its other failures on this build were faults of its own, such as taking a name to move with a switch that keeps its source.

After [the fix for seed 3326](../bugs/v8-a-task-began-without-its-pin.md), all eight passed `SEEDS=500 SEED_OFFSET=50000 cargo test -p epochal-jobs upheavals::`.

## Leads that were settled beside it

| Lead | Outcome |
| --- | --- |
| A keyed retry that is pipelined behind a slow request is applied twice | [The fix of M5](../bugs/v8-m5-a-large-retry-in-a-socket-was-applied-twice.md) covers it, and its test pipelines a retry. |
| K26: a retry under another application is applied twice | Putting a key again [keeps its application](../bugs/v8-m3-an-added-key-shared-idempotency-keys-with-the-shop.md), so only an operator who names another one brings that about. Applications must not share keys. |
| A task has no effect if its client leaves while its gateway is paused | By reading, the request is dropped before it begins. Nobody was told of it, and the manual now says so. |
| K64: some work fails across an upgrade from version 7 | It is open, with two tests in `crates/jobs/tests/upgrades.rs`. Version 7 has no record of tasks, and no lease that tells a running restore from an abandoned one, so to wait for those could block the upgrade for good. To keep its aliases working after the upgrade would not do either, since the old command goes on to add and list such aliases, which later versions refuse. |
| Streams are eager, and `ctx.op = 'create'` stores | [Streams are now lazy](../bugs/v8-p2-moved-entries-were-lost.md), and that change of `ctx.op` is an error. |
| `b2e1ba4` took the scripts `ctx._source.2fa = true` and `a;;b` | They are not Painless, and stay refused. The changelog gives the step. |
