# Live postings at any recent epoch

> **In short.** A long list's masks of live postings now serve searches at earlier epochs too. At 10 million listings no gain could be measured. Feeds that name deaths by term were not built then, but [later](deaths-by-term.md).

**The problem.** At [400 million listings](measuring-at-true-size.md), facets were 28% of the CPU, and the dearest took 10 ns a posting, where [2 to 3 are possible](counting-by-places.md) with masks at hand.
The masks served only the epoch that they had last been brought up to. A facet on a common word lasts several epochs, so a later one took them away from it.

## What was built

A search at an earlier epoch looks up the deletes between its own and the masks' in the segment's log, and asks the rows of just those postings. It cannot simply revive them, since a
row may be killed twice. It may also leave masks for later searches, less those postings.

The log has offsets in place of seqs, and so reaches twice as far back in the same memory. Masks are kept for lists that have one row in 1,024, not 256, and are
remembered by a search that wants an eighth of a superblock, not a quarter. Those limits were reasoned, and not fitted.

`search_cost` at 10 million, with the edits slowed forty times to kill the share that the peak does at 400 million, on a crowded machine:

| Mean CPU, µs | Before | After |
| --- | --: | --: |
| All searches | 418 | 408 |
| One word, facet, in two runs | 1,104 and 1,005 | 1,045 and 1,089 |
| Any word, facet, likewise | 2,892 and 2,631 | 2,826 and 2,702 |

**That is within the noise.** At this size a facet ends within its epoch. The change was not timed by itself at 400 million.

## Deaths by term were not built

Feeds could name each dead version under its words, so that a list follows only its own deaths. That would add some 13 postings to every edit, and change the feeds' format.
By the workload's distribution, the hundred commonest words have nearly all of the postings that facets count, and each is counted every few seconds at the peak, which the log reaches.
In a profile of facets at 10 million, asking the live bitmap took 5% of the CPU, following the log 2%, and counting codes 8%.
At 400 million, all liveness together was about 7% of the passes' CPU, which bounds what deaths by term could gain.
