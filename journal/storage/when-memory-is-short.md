# When the data outgrows memory

> **In short.** A node now notices that it is reading evicted pages back, says so, and changes how it reads. **It was tried only with pages pushed out by hand, and not under a limit on memory.**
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

## Not built

- **Dropping a merge's output as it is written.** An eighth of the table would be cold at the moment of the commit.
- **Locking rows in memory.** It needs a privilege, and rows are not the hottest pages of every workload.
- **Asking ahead for each row that a pass reads.** The call takes a hundred times as long as a row that is in memory.
