# Lazier merges, and merges that fit

> **In short.** By a model, groups merge a third less at 40 million listings and a tenth less at 400 million. On a tight disk, merges are chosen that fit.

**The problem.** Covering lists make a row dearer to merge, and leave less of the disk free. A prototype had halved its merging by being lazier.

## The policy

A throwaway model ran the real `Policy::choose` to a steady state. Each flush stood for 1.2 million edits, half of them to hot listings. Merges took no time. None of this was timed on real stores.

| Table | Young segments | Most dead | Rows merged for each edit | Segments | Size over the living: mean, peak |
| --- | --: | --: | --: | --: | --- |
| 10 million in 4 groups, **before and now** | 3 or 4 | 27% | 1.60 | 4.4 | 1.32, 1.89 |
| | 6 | 35% | 1.31 | 6.5 | 1.33, 2.07 |
| 40 million in 4, before | 3 | 10% | 3.78 | 6.8 | 1.11, 1.46 |
| | 5 | 10% | 3.62 | 6.8 | 1.11, 1.46 |
| **Now** | 4 | 17% | 2.46 | 7.8 | 1.18, 1.55 |
| 400 million in 13, before | 3 | 10% | 4.81 | 14.4 | 1.10, 1.24 |
| **Now** | 4 | 10% | 4.36 | 15.1 | 1.10, 1.24 |
| | 7 | 10% | 3.77 | 17.2 | 1.10, 1.24 |
| | 5 | 20% | 3.41 | 16.1 | 1.22, 1.38 |
| With merges of up to a fifth of the table | 5 | 10% | 4.33 | 11.5 | 1.10, 1.31 |

Small tables were already lazier than the prototype's best. There was a cliff at 4 GB, where the share that may be dead fell from 27% to 10%. A larger table may now keep as many dead
*bytes* as one of that size, until those are a tenth of it. At 400 million there is no memory for more garbage, and no disk for larger merges.

Other weights in the choice of a merge gained 5% at most. Partitions of 24 segments in place of 16 merged a fifth less at 400 million, but a tenth more at 10 million, with a peak of 1.97 for 1.60. They stay at 16.

## A tight disk

The best merge used to wait for room, and all smaller ones behind it, though those would have made the room. Now each merge notes the room that it found, and the next is chosen within that.

**A wrong guess:** that a merge writes no more than its living share and a quarter. The first test of this filled its disk. A dead term's count stays until it meets its debt, so a segment of
rare terms hardly shrinks. The room for a merge now includes those counts.
