# What a cache miss costs at true size

> **In short.** On an EPYC, a prefetch into the second level of cache is hardly better than none, and every loop over many rows, codes or bitmaps used that one. All now use the first level.
> In pages of 4 KB even that gains little, since the processor then waits for page tables.

**The problem.** At 400 million listings a row took 140 to 170 ns although it was prefetched 64 rows ahead, and the time showed on the prefetch itself.

A throwaway C program read 8,000 ascending lines of a few gigabytes, with a checksum and 70 other instructions for each, after flushing the caches. The machine was crowded. The figures are ns for a line,
of which the work itself is 7.

| Pages, and the mean gap | No prefetch | Second level, 64 ahead | First level, 24 ahead | First level, 64 ahead |
| --- | --: | --: | --: | --: |
| 2 MB, 2 KB | 56 | 67 | 15 | 12 |
| 2 MB, 20 KB | 75 | 59 | 24 | 18 |
| 2 MB, 200 KB | 135 | 85 | 56 | 58 |
| 4 KB, 2 KB | 135 | 99 | 49 | 44 |
| 4 KB, 20 KB | 107 | 66 | 62 | 62 |
| 4 KB, 200 KB | 147 | 112 | 103 | 108 |

A miss that nothing overlaps took 300 ns in huge pages, and 555 in small ones.

**Why it went unseen.** [The earlier test](facets.md#what-was-built) found the second level a little better. So did ours at first, in a loop that did nothing but load. There the processor overlaps the loads by itself,
so that no prefetch at all was as quick. The second level was not tried again on a Xeon.
