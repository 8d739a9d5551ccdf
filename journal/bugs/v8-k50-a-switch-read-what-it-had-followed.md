# K50: A switch read again all that it had followed, and did not end

The first two fixes left [a stall](#a-step-that-never-ended), and [part of the bug is open](#what-stays-open).

**How it showed.** The benchmark of [the live reindex](../features/a-live-reindex.md#the-scans-end-recedes) stayed in the phase `copying` under edits that took all cores.

**The cause.** The scan must pass every edited row, and the partitions read and sent each with its source. Besides, following an edit costs as much as the edit, and comes first.

**The fix.** From cluster version 9, a partition passes over such rows by their epochs. **That is only part of a cure.** These are single runs of three nodes of the tests' build, with 100,000 documents:

| Cores | Edits a second | Before | After |
| --: | --: | --- | --- |
| 4 | 6,200 | 16 s | 13 s |
| 4 | 11,000 to 12,000, twice | 20 and 16 s | 15 and 17 s |
| 1 | All that it took, about 7,000 | Not done in 60 s | Not done in 60 s |

To end in the last case, the task would have to slow its clients' writes down. It now does so.

**The second fix.** A task whose steps have been swamped by changes for 20 s has the leader delay each batch for its source, by 50 ms at first and by a second at most (`jobs/live/brake.rs`).
The hold of a switch could not serve, since it is asked for once in a step, and a swamped step lasts longer than writes can wait. Clients that keep more in flight than the cluster applies in about two seconds are not slowed by this.
On one core, the script's task had stood at half of its documents for over a minute when it was stopped after 150 s. It now switches after 80 s. On that core, 7 of 2,879 bulks timed out before, and 11 of 934 after.

**The tests.** `a_switch_ends_though_edits_come_faster_than_it_can_follow_them` and `switch_never_ends_under_heavy_edits.py` are for the second fix. `the_scan_does_not_read_the_documents_that_have_been_followed` counts the bytes that the partitions send.

**What it cost.** Beside such a task, a write to its source, or one in the same batch, takes up to two seconds longer. It needs cluster version 9.

## A step that never ended

**How it showed.** In a run of all reproducers on a release build, the script's task stood at 1,355 of 20,000 documents for three minutes, while 7,400 edits a second went on. The first guess was a later commit, which was wrong.

**The cause.** With enough cores, the edits reach the rate that the partitions' memory allows. The throttle then admits only slices of under 64 KB. An epoch's changes are read partition by partition, so a batch of 128 KB of them
made a larger slice. It waited for the step's whole 10 minutes, and the brake and a cancel act only between steps.

**The fix.** A batch ends before any of its slices would be large. One that still finds no room, for a large document, gives up after 7 s in which no other batch of its step has been written. The failed step's bookmark then asks for the longest delay.
The task fails if that goes on for 10 minutes. On the tests' build and a busy machine the script switched after 30 s, and on a release build after 60 s. With 20 more documents of 200 KB it took 120 s, and 34 of 2,893 bulks got a 429; in a later run 90 s, and 271 of 2,435.

**Attacked.** An independent test of that fix flooded another index, and every write to the quiet source then took a second, for nothing. So a stalled step now asks for the delay only if more changes have gathered than
one step follows, and otherwise lifts it (`switch_brakes_an_innocent_index.py`).

**What was rejected.** A turn for large slices at the throttle would weaken the bound on memory, since an epoch with one does not count against small slices.

**The tests.** `a_switch_ends_though_small_edits_leave_no_room_for_its_large_documents` and its neighbours in `crates/jobs/tests/live.rs`, and the script.

**What it cost.** The copies now share the throttle with clients' small writes, where some gave way to them.

## What stays open

With 100 clients in place of 24, the slowed edits still came at 2,800 a second, and the task followed 2,100 (`switch_falls_behind_very_many_bulks.py`). A longer delay would time the writes out, and to refuse them
would put a task before its clients. Such a task begins again when its changes expire, and fails when that recurs, which took 31 minutes in a simulation.
A limit of its own on the lag was written, and taken out again for that reason.
