# Half an hour of the peak on a machine that is nearly full

> **In short.** Garbage, merges, pins and logs now give way to the memory and disk that a machine has. By a model, that takes the peak of a term machine from 20.5 GB to 18.5,
> and of a document machine from 18.2 to 15.2, for two and a half times the merging and more segments.
>
> **Since then.** Garbage gives way sooner, and a merge that still does not fit [is kept out of memory](cold-merges.md).

**The problem.** [At 400 million listings](../scale/covering-lists-at-400-million.md#what-limits-it), a term machine has 21 GB of memory, 25.5 of disk, a group of 16.3 and a heap of 1.9.
A document machine has 16.8 GB, three partitions of 13.8 and a heap of 2.3. Both fit only until garbage reaches its limit of a tenth, which takes some twenty minutes of the peak.

## The reckoning

Half of the edits fall on any listing, which kills 1.2 MB of a group each second. A table that is held to a share *g* of garbage rewrites each segment when about 2*g* of it is dead. So it merges 1.2 MB / 2*g* a second:
6 MB at a tenth, and 20 at 3%. A group's merge takes 10 to 25 ns a byte, so that is a quarter to half of a core, on machines that have two idle. A partition's mostly copies its sources.

A throwaway model ran the real `Policy::choose` for 30 minutes after a load, with the benchmark's edits and a pin from minute 20 to 25. Merges wrote 45 MB a second for a group, and 30 for each partition.
Rates and means are of the second half. Each row adds to the one above.

| A group of 16.3 GB | Merged, MB/s | Mean, GB | Peak with merges | With the pin, on disk | Segments |
| --- | --: | --: | --: | --: | --: |
| Before | 13 | 18.1 | 20.0 to 20.5 | 20.0 to 20.5 | 17 |
| A merge writes at most a sixteenth of the memory | 12 | 18.0 | 19.5 | 19.5 | 22 |
| Garbage falls to 3% as memory fills | 30 | 17.3 | 18.5 | 20.6 | 20 |
| **Pinned segments are held** | **26** | **17.3** | **18.5** | **18.5** | **21** |
| The same, if merges wrote only 25 MB a second | 18 | 18.0 | 19.4 | 19.4 | 23 |

| Three partitions of 13.8 GB | Merged, MB/s | Mean, GB | Peak, if they merge in step | With the pin, on disk | Segments of each |
| --- | --: | --: | --: | --: | --: |
| Before | 9 | 15.2 | 17.2 to 18.2 | 17.2 to 18.2 | 16 |
| A merge writes at most a sixty-fourth of the memory | 8 | 15.2 | 16.1 | 16.3 | 30 |
| Garbage falls to 3% | 23 | 14.4 | 15.1 | 17.5 | 28 |
| **Pinned segments are held** | **22** | **14.4** | **15.2** | **15.2** | **28** |

The second row of each held pinned segments too, which matters little at a tenth of garbage. A pin that opens just after a merge has begun keeps its sources, which is up to 1.3 GB more.

## What else changed

None of these was measured by itself.

| Change | By arithmetic |
| --- | --- |
| On a crowded machine, a node runs one full-sized merge at a time, and it rests less | Partitions' peak falls by 0.5 GB. A group escapes the last row above. When a pin closes, the merges that are due take one core at a low priority. |
| A partition that has under a sixth of the seqs keeps no live docs | They took 28 bytes for 32 seqs, whoever had those: 0.35 GB of heap for each of a node's partitions, and 0.44 after half an hour. |
| Older files of logs, and removed segments, leave the page cache at once when memory is tight | 0.3 GB for a group's log. A removed segment had stayed for the 15 s that freeing its blocks takes. |
| A peer's copy holds segments as a pin does, and is read off the workers | The lender's disk keeps only its log for the copy, at about 10 MB a second. |
| A disk of under 64 GiB keeps less slack, and logs for a laggard go later | They went with 7 GB free, which is about what such a machine has, so a rebuild could not have caught up. They now go at 3.7 GB. |
| New pins are refused once the open ones keep more than is free, or merges lack room | They were refused with any pin open and under 33 GB free. |

A node that has mapped over 1.25 times its memory keeps the usual garbage, since less would not make it fit.

Three nodes with 120,000 listings were told that their machine was 91% full, and gave exact answers through a pin and a rebuild. A container's limit is read from its control group,
which has only a test on made-up files. **No node was run under such a limit.**

## Not chosen

| Option | Why not |
| --- | --- |
| Prefer large or old segments, whose rows die slowly | We expected young segments to double the merging. Three weightings gave 26 to 28 MB a second, as did none. |
| Garbage of 2%, or 4% | Merges could not keep up with 2%. With 4% they write a seventh to a fifth less, and partitions take 0.1 GB more. |
| Keep a merge's output out of memory until it is committed | Every search would then wait for the disk, for some seconds in each minute. |
| A thirty-second of the memory for a group's merge | It saves 0.6 GB for twice the segments, and each costs a search 20 µs. |
