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
