# Testing that whatever is listed can be restored

**The problem.** Testers found 26 bugs in backups, and each fix got a test of its own case. Nothing tried their combinations.

## The simulation of all faults

`crates/jobs/tests/snapshots/chaos.rs` runs one or two clusters on one bucket, while documents and definitions change.

| Choice | What else was considered | Why |
| --- | --- | --- |
| The bucket speaks S3's protocol to the real client. | Errors of the library's own type | Two of the worst bugs lay in how that library reads an answer. |
| Images of the store are made at random moments, and restored afterwards. | Restores during the faults | Those may fail for good reasons, so they would prove less. An image is what a lost cluster leaves. |
| The library's errors are replaced by a fixed text. | Passing them on | They tell how much real time a call took. Jobs record that, so one seed both passed and failed. |

The first check was wrong. It wanted the state before a request or the one after it, but a write makes its index and maps its fields in an earlier epoch than its own.

## Every kind of backup

`crates/epochal/tests/operators/snapshots/every_kind.rs` sends random definitions and odd documents to a real node. Its backup, its salvage, two snapshots and three epochs of its log are each restored into a new cluster,
which must give the same catalog, documents, hits, scores, facets and completions.

Some seeds stopped at a 500 from `_update_by_query`, which had written some documents when others no longer fitted the mapping. That is no bug, since by the contract a 400 says that nothing was applied.
The test takes such a 500 only if something was updated and each failure is a 400.

## What the simulation finds

With `bb576157`'s own code under it, it fails in each of the seeds 0 to 7. Six list something that does not restore, and two restore a wrong state. For that, its files and the simulator's second cluster were copied into that commit,
without the check of S3's answers, and with `saved_time_in_millis` for the field that it waits on.

`crates/snapshots/planted/hunt` puts single bugs back:

| Planted bug | The first seed that fails |
| --- | --- |
| `any-store-believed` | 0 |
| `definitions-of-the-segments-end` | 0 |
| `answers-of-s3-unchecked` | 4 |
| `objects-not-looked-for` | 8 |
| `retention-takes-any-cluster` | 0 |

The simulation of all faults missed the last one in 40 seeds, since it judges only what is listed, and not how far back that reaches. So the hunt also runs `crates/jobs/tests/snapshots/retention.rs`, whose neighbour with a short retention finds it.

Seed 1222 once failed, among 15 of 373, and its output was not kept. It passes on `dd2593c4`, which says little, since any change shifts a seed's course. Its cause is not known.

With the fix of sweeps, and rollbacks that aim at them, `SEEDS=500 SEED_OFFSET=20000 cargo test -p epochal-jobs snapshots::chaos` passed at the first try.
