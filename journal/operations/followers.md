# A follower is a restore that never ends

> **In short.** A second cluster replays the continuous backup, and its clients read only pinned epochs that equal one of the source's. One object in the bucket fences the source.
> A restore is now as fast as a load on four cores, but not on sixteen, and the lag misses its target at 60,000 edits a second. [The guide](../../docs/disaster-recovery.md) says what holds.

## Choices

These were weighed by reasoning. Only the first of each was built.

| Question | Built | Not built, and why |
| --- | --- | --- |
| How is an answer one epoch of the source? | The replay writes as it likes, and clients read *sync points*, which act as pins. | One epoch of the follower for each of the source's segments. A second's edits, or a whole load, do not fit in an epoch. |
| How do definitions follow? | The source saves its binary schemas, and the coordinator adopts them unchecked. | Replaying the JSON through the API, as a restore does. Limits, blocks and late options then refuse what the source had accepted. The price is that a follower is upgraded first. |
| What fences the source? | `successors/CLUSTER`, which it looks for with every segment. | Taking the name of its next segment, as the model did. That is atomic, but a source that begins a new stream would miss it. |
| What does a retry get across a switch? | A 409, from a record of 20 bytes for each key. | Its first result, which lives with the partitions, and would multiply the log. |
| How does it load again? | Into new indexes, while the last sync point keeps the old ones readable. | Comparing the snapshot with what it has, which needs less room, and a second way to be exact. |

## What was wrong at first

Somebody who had written none of it compared [real clusters under faults](../../testing/succession), and found no wrong document, but three broken promises. Each is now asserted in `jobs`' `snapshots::followers`.

- A fenced source gave answers that were not marked as stale, while its successor acknowledged writes. The first guide only admitted that.
- A new load closed all points in time, since it deletes the indexes.
- A follower gave a keyed retry its final 409 before the promotion, when the source could still have given the result.

The simulation also found an older bug: a gateway that was paused while its backup was stopped saved a segment without its changes.

## A restore's speed

It wrote eight pieces of 512 KB at once, where a load has 32,000 listings under way. No piece was read while it waited for a turn, and all drained after every 32 MB.
Now 64 pieces are read ahead and parsed on other threads, and a step lasts for four seconds.

The batches stay small, so that edits wait behind none. But a gateway whose writes take 500 ms refuses its clients', and beside the main job the budget gives a restore only about 50,000 listings a second.
So the window is not fixed: it grows from 8 to 48 pieces while each is applied within 350 ms. Where an epoch takes longer than that, it stays at 8.

## Measured

All by `bench/scenarios/follower.py`, with three nodes in a cluster, `perf` builds, and SeaweedFS behind a relay that adds 80 ms. The data is in memory, so syncs cost nothing.

**On four cores of a crowded machine,** `restore 400000`, three times each by turns. The two builds differ in other work too, so each is held to its own load.

| | Load, s | Restore, s | Ratio | Changes replayed a second |
| --- | --- | --- | --- | --- |
| Before | 10.1, 9.9, 10.1 | 18.1, 22.7, 20.1 | 1.78, 2.30, 1.98 | 19,600 to 21,900 |
| After | 9.8, 10.4, 12.8 | 12.1, 12.0, 11.1 | 1.24, 1.15, 0.87 | 19,700 to 22,600 |

The first snapshot took 27 to 31 s in all six, which was not looked into. Sellers' edits were not timed beside the wider restore.

One run of `follow 50000 1000 20`, with two cores for each cluster: a write was seen at the follower after 1.26 s at the median, and 1.84 s at the p99.
The switch and its return each paused a writer for 0.85 s, and applied no retry twice. A forced promotion took 0.7 s.

**On 32 cores, 16 for each cluster, both targets were missed.** One run of `follow 2000000 60000 45`, with `--memory 10G`:

| | Measured | Target |
| --- | --- | --- |
| The lag at 60,000 edits a second, for 45 s | 4.6 s at the median, and 8.1 s at the p99 | A p99 of 3 s, for ten minutes |
| From `epochal follow` to its end, over the load's time | 22.9 s over 12.1 s, or 1.9 | 1.25, for a restore of ten million |
| The pause of a planned switch | 0.78 s, with no retry applied twice | 10 s |

That run was stopped before the switch's return, and one of `restore 2000000` before it gave a figure, each by a time limit of a few minutes. So the replay's highest rate is not known, nor whether the lag levels off.
Neither was profiled. One suspect is that a job's writes all pass one thread of one gateway, where a load has three gateways. Another is that the replay has only 64 batches under way, and drains for each sync point.

## Deletes from before the snapshot

At first a snapshot had no tombstones, so a promoted follower let a late external version bring a deleted document back. [Its own entry](../bugs/v10-a-snapshot-forgot-its-deletes.md) has the refusal that was tried, and the cure.
