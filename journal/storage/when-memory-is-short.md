# When the data outgrows memory

> **In short.** A node now notices that it is reading evicted pages back, says so, and changes how it reads. **That helps with pages that are pushed out by hand. The one run with twice as much data as memory failed.**
>
> **Since then.** The hints, and fetches off the workers, [wait until many reads miss](a-shortage-that-fed-itself.md).

**The problem.** Segments are mapped, and an evicted page comes back alone, 4 KB at a time, while its thread waits. With twice as much data as memory, 60% of 250 searches a second were refused.
At 400 million, with a little too much, the cluster took over 200,000 such faults a second. Three quarters were for rows.

## How a node knows

| Sign | Verdict |
| --- | --- |
| The machine's free memory | It cannot tell whether what is evicted is missed. It is used to [make segments lean](lean-segments.md) and [keep less garbage](a-machine-that-is-nearly-full.md) in good time. |
| The process's major faults | A start has thousands. |
| **Those, and the kernel's count of pages that were evicted and read again** | **Chosen.** It takes 100 and 256 in a second, and then holds for half a minute, since reading ahead hides the faults. |

## What it does then

- A list is asked of the disk whole when it is opened, up to 256 KB, and so are the records and sources of a page of hits. These are system calls, which is why they are not always made.
- A fetch leaves the workers. Steps already did, once they were slow.
- A merge asks for its sources a megabyte ahead. What it writes is verified on the disk, so what the kernel has evicted of that meanwhile stays out.
- After a merge its sources are marked as cold, and as many bytes as they held are read back in sequence, rows first. A budget by free memory would have read for ever in a container.
- The scrub checks the disk alone, and turns to the map only if that is bad. Every read of the map is verified anyway.

Three nodes with a million listings had half of their segments paged out, and then a tenth each second. At 180 searches and 432 edits a second, nothing was refused, the p99 was 51 ms,
and all three said that they were short. That was one run of 15 s, without the step after merges, and with no run of the earlier build beside it.

## When it is far short

If under three quarters of the files are in memory, a hint for each read is worth its call. Readers already start their cache misses ahead, so each of those prefetches then asks the disk too.
Up to 16 steps wait off the workers, and there are four times the slots.

Three nodes with a million listings shared four cores of an overloaded machine. A thread in each pushed out 2 MB at a time, at random, so that only 40% of the segments stayed in memory.
They were sent 300 searches and 736 edits a second for 25 s, by turns with and without this. All 300 answers that were compared were exact.

| | Searches that failed | Their p50, ms | Their p99, ms | Threads |
| --- | --- | --- | --- | --- |
| Without | 44%, 39%, 13% | 3,209, 3,193, 1,292 | 4,111, 4,025, 2,973 | 109 to 150 |
| **With** | **None** | **67, 51, 64** | **429, 277, 288** | 230 to 289 |

An earlier pair showed no gain but in the median: 4% failed without it, and 5% with it, in a run that stalled for 2.6 s. The hints and the threads were not measured apart.

**The aim was a tenth of the usual capacity with no refusal and a p99 of 250 ms, and it is missed.** On 32 cores, other processes took all but 4.6 GB from three nodes that had 8.5 GB of segments.
Of 2,000 searches a second, 48% failed, and the kernel killed one of those processes. That run was badly set up, since the nodes' budgets of 4G each were far more than there was. It was not repeated.

## Not built

- **Dropping a merge's output as it is written.** An eighth of the table would be cold at the moment of the commit.
- **Locking rows in memory.** It needs a privilege, and rows are not the hottest pages of every workload.
