# Merges that do not fit in memory, and files that lost their huge pages

> **In short.** A merge that has no room in memory writes its lists past the page cache. Replicas then take turns to read them in, while searches go to the other two.
> We also found that a node with a large heap mapped its segments in small pages, which doubles the time of a cache miss.

**Since then,** [no merge is large](runs-and-slabs.md), so cold merges and warming have been deleted.

**The problem.** [At 400 million listings](../scale/the-peak-for-half-an-hour.md#what-limits-it), major faults fell to under a third while a pin held the large merges back, and searches failed most when it closed.
A merge writes 1.3 GB for half a minute, and the kernel makes room for that by evicting what searches read.

## The options

| Option | Verdict |
| --- | --- |
| Replicas take turns at whole merges | At 3% of garbage a group [merges 26 MB a second](a-machine-that-is-nearly-full.md), and a merge writes 45. A third of the time is too little. |
| Smaller merges | Twice the segments save 0.6 GB, and each segment costs a search 20 µs. |
| Garbage gives way sooner | **Done.** It left 7% of the memory free, but two merges take 8% and the kernel 4%. It now leaves 12%. A large table also keeps the disk's room for two merges. |
| Keep the output out of memory until the commit | **Done,** where that is still not enough. It had been turned down twice, since searches would then wait for the disk. They do not if they are sent to the peers meanwhile. |

Only the lists are kept out, which are 70% of the output. The rows are read at random while the lists are written.

Each replica has a turn of 4 s in every 12, by the log's time. So the three never read in at once, even if a closing pin starts the same merge on all of them. A replica that is warming says that it is busy,
and still takes the steps that its peers decline too. If its disk is too slow for its turn, it serves while it reads the rest.

**What this gains at 400 million was not measured apart.**

## Huge pages

A node turned huge pages off once its heap passed half of its budget, and on again only under a third. That switch is for the whole process, so every segment that was opened meanwhile got pages of 4 KB, for good.
The term nodes of the run above had 2.0 GB of heap under load and 1.5 at rest, with a budget of 4G. So it may well have been true of most of their data, though nobody looked.

A small program read a mapped file of 1 GB at random, on a busy virtual machine:

| The file is mapped | A read that waits for the last, ns | Overlapped reads, ns each |
| --- | --: | --: |
| With the switch off, in two runs | 488, 483 | 19.9, 17.2 |
| With it on | 237, 310 | 8.2, 8.7 |

The switch is now on for the moments in which a file's pages are mapped. Advising the heap's own mappings instead would have meant finding each new one.

What was evicted and brought back after a merge had the same fate, since `MADV_WILLNEED` reads small pages. A step that is missing altogether now comes back as one huge page:

| Reading 1 GB back | Seconds | Of CPU | Overlapped reads afterwards, ns each |
| --- | --: | --: | --: |
| In small pages | 2.5 | 0.46 | 27.6 |
| In huge ones | 1.9 | 0.08 | 9.5 |

## A wrong guess: that a full machine's heap is mostly slack

Three nodes of 4G took the same load and edits. One was left as it was, one was told that its machine was crowded, and the third also did without huge pages.
Over the last half minute their heaps averaged 1.88, 1.83 and 1.74 GB. So we left that alone.
