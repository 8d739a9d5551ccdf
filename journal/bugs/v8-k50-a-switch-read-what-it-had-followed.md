# K50: A switch read again all that it had followed, and did not end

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
