# The pace of epochs, and what each costs

> **In short.** The leader pauses for as long as an epoch takes, from 20 to 50 ms in a small, busy cluster, and waits a little for a gateway that is late.
> Logs are preallocated, and a node follows and reports once for all of its replicas.

**The problem.** Busy epochs were 50 ms apart however idle the cores were, so an edit's p99 could not come near the 75 ms that were wanted at half of capacity. But an epoch of twelve nodes
took 390 calls, 85 syncs and 86 ms of CPU before any edit.

**How it was measured.** As for [calls](cheaper-calls.md): switches took turns within a run, on 32 cores with 1 million listings. The host took much of the CPU during the two runs at half of capacity,
so **there is no sound figure for that load**.

## The fixed cost

12,000 edits a second and no searches, with a pause of 20 ms. Each figure is the median of four slots, in cores.

| | Twelve nodes | Three nodes |
| --- | --: | --: |
| With all three changes | 5.68 | 3.89 |
| Without preallocation | 6.19 | 4.17 |
| Reports do not wait for the node's other replicas | 5.69 | 3.82 |
| All three members are asked for every epoch | 5.42 | 4.23 |
| Staging waits 2 ms to share its sync (not kept) | 5.53 | |
| A pause of 100 ms | 3.43 | 2.88 |

- **Preallocation** saves 11 and 6 ms of an epoch, and a fifth of the time of staging. Zeros are written only ahead of small appends, since for large ones the doubled writing would cost more than it saves.
  Seals still tell damage from a torn tail, and a file is cut to its last seal before the next begins, so the last release reads these logs as they are.
- **One round of reports for a node,** and **following the leader alone,** take about 55 of the 390 round trips away by count, and more than half of those between three nodes. **No saving of CPU could be told from the noise.**
  Neither changes a message.
- An epoch still takes 62 ms on twelve nodes and 28 on three, by the first row and the last. Staging is the largest part: 144 calls, and about four syncs at each replica.

## The pause

Twelve nodes at 19,000 searches and 45,600 edits a second, which was about 85% of their capacity. Each cell has a run with two workers a node, and one with four.

| Pause, ms | Cores | From sealing to the watermark, ms | Searches' p99, ms | Edits' p99, ms |
| --- | --- | --- | --- | --- |
| 25 | 20.6, 22.1 | 22, 33 | 24, 36 | 76, 108 |
| 45 | 21.0, 22.1 | 31, 37 | 24, 27 | 95, 116 |
| 70 | 21.7, 21.9 | 50, 46 | 25, 23 | 145, 139 |

**It was a wrong guess that long epochs are cheaper near capacity.** Presumably most of the fixed cost is waking threads with cold caches, which a busy node does not pay, while a large epoch has to leave its worker.
The first rule therefore lost: it grew twice as fast as the transit beyond 25 ms, up to 70. But about half of a pause shows up again in the transit, so in one of these runs it stayed at 70 for nothing.
The pause now equals the transit, which cannot feed itself in that way, and stops at the former 50 ms. With 12,000 edits a second alone and a pause of 20 ms, their p50 was 28 ms and their p99 66.

## Batches that miss their epoch

With a pause of 50 ms, a transit of 14 and staging of 3, the edits' p99 was 120 to 130 ms, which is two pauses. A batch left twice its *longest* recent staging before the seal, so one slow sync made the next twenty leave at once.
And one that left late and missed waited for a second pause. A batch now leaves twice the *median* before the seal, and the leader waits up to half a pause, and at most 15 ms, for a gateway that has written in 31 of the last 32 epochs.
The slots that compared this with the old timing were in the spoilt runs, so its gain by itself is reasoned and not measured. With it, the quiet runs above had a p99 of one pause and the transit, plus 20 to 50 ms.

A second small batch under way was not built. It would add slices and syncs, and the writes of the late batch would wait all the same. [At true size that was wrong](../writes/where-an-edit-waits.md).
