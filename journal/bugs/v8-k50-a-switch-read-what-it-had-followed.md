# K50: A switch read again all that it had followed, and still may not end

**How it showed.** The benchmark of [the live reindex](../features/a-live-reindex.md#the-scans-end-recedes) stayed in the phase `copying` under edits that took all cores.

**The cause.** The scan must pass every edited row, and the partitions read and sent each with its source. Besides, following an edit costs as much as the edit, and comes first.

**The fix.** From cluster version 9, a partition passes over such rows by their epochs. **That is only part of a cure.** These are single runs of three nodes of the tests' build, with 100,000 documents:

| Cores | Edits a second | Before | After |
| --: | --: | --- | --- |
| 4 | 6,200 | 16 s | 13 s |
| 4 | 11,000 to 12,000, twice | 20 and 16 s | 15 and 17 s |
| 1 | All that it took, about 7,000 | Not done in 60 s | Not done in 60 s |

To end in the last case, the task would have to slow its clients' writes down. That was not tried, and it remains a known issue.

**The test.** `the_scan_does_not_read_the_documents_that_have_been_followed` counts the bytes that the partitions send.

**What it cost.** Nothing.
