# Splitting the replica crate

> **In short.** `routes` has the callers' side, `edits` the rules of a write, and `salvage` the offline repair. `gateway` depends on the first two, and not on `replica`.

**The problem.** `replica` had 14,500 lines and four jobs. A gateway needed only its messages, its choice of a replica, and two functions that foresee a write. But it could not be compiled until all of it had been,
and nothing kept it from reaching into a partition.

| Question | Options | Choice |
| --- | --- | --- |
| Which messages move? | All, or only those that gateways send | Only those. Twelve requests between peers stay private to `replica`, with `Lineage`, which they carry. |
| How much goes with `foresee`? | Just what it calls, or the whole editor | The whole editor. `foresee` needs the decision, the prices and the budget, so leaving the editor behind would have made nearly all of those public. |
| How does the salvage overrule the editor? | It owned a field of the editor. A type parameter, or a trait object, could replace that | The trait `Oversight`, as an optional object. A type parameter would have compiled the editor twice, in its callers' crates. An ordinary write pays for a few tests of an `Option`. |
| How does the salvage open a replica? | Make `Partition`, `Replica` and `Home` public, or add a narrow module | `replica::offline`, with `Files` and `Replay` |

`From<Damage> for Refusal` had to become a function, since neither type is `replica`'s any more.

The record of formats names a type by its crate. It goes on calling the new crates' types `replica`'s, so the record of release 0.9 did not have to be edited.
