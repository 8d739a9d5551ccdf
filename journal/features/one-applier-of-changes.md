# One applier of changes

## The problem

A review found that the live reindex and the restore each applied a feed of changes, above the REST layer, and that a follower cluster would be the third.
Read side by side, they had four things twice: the write that mirrors a version, keeping the last version of each document, cutting light batches, and sending those until they are in. Their sizes were the same constants, defined twice.

## The options

| Option | Lines against before | Verdict |
| --- | --- | --- |
| A module of `jobs`, which takes a `Step` | Not built | A `Step` holds a `Request`, so nothing would have kept it from `api`. |
| In `gateway`, with a trait for the step, and with the replay's lanes | +91 | The trait only passed three calls on, and the lanes have one user. |
| **In `gateway`, with a struct of what a step lends, and without the lanes** | +30, all of them comments and blank lines; 253 lines of code for 253 | Chosen. `gateway` cannot import `api`. |

I had expected it to be clearly shorter, and was wrong. The two share their batches, but hardly their failures. A restore waits out a busy cluster, and sends a refused document alone with no limit on its cost.
A reindex must fail its step when the cluster is busy, since that is how it learns to take smaller ones, and it vouches for a costly document by its source's mapping. One policy for both would have been shorter, but would have changed what one of them does under load.
So `Source` chooses between the two, in one loop.

Two details did become one. A batch now ends before the write that would take it over 128 KB, as the restore's did. And a document that a step both scans and finds changed is written once.

## For a follower

`Destination::write_of` takes a `Document`, from a scan, a feed or a backup's line alike, and every batch has a key that is good only while its step's bookmark stands. A follower needs one more `Destination`, which keeps the originals' seqs and epochs as `Mirror` does,
with `Source::Backup` and the lanes of `snapshots/restore/replay.rs`. Backups must then save each document's seq. Mappings stay with the caller, since a restore gives them by REST requests and a reindex by the coordinator.
