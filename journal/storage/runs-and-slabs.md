# Runs and slabs: merging a large table a range of terms at a time

> **In short.** A large merge writes only lists, commits them a *slab* at a time, and leaves the rows where they are. It then needs next to no room, so that room can hold garbage, and one *run* can have the lists of nearly
> the whole table. An edit is merged about 4 times and not 7 to 12. [At the true size](#at-40-million-and-at-the-true-size) it still had major faults.

**The problem.** At 400 million listings a group merges 11.7 versions for each edit. A large merge keeps its sources until it ends, so 12% of the memory must stay free, and only 3% is left for garbage. For the same reason no segment
may be large, and a search pays about 10 µs for each of 20. Also, ranks and live docs take 5.4 bits for every seq, alive or not, so a group grows by 2 GB in twelve hours of the peak.

## The instrument

`search_cost --seqs N` and `referee load --seqs N` spread a load over N seqs, as edits would have left it. Half of the peak's edits fall evenly, so the share of a stretch that is still alive falls off exponentially with its age.
Twelve hours make 7.5 seqs for a listing. On a cluster the gaps are made by updates of documents that do not exist, which take a seq and leave nothing. They come at the end of each slice, so the rows lie in clumps of some dozens.

`--memory` gives each group a share of memory like a full node's. Without it a table of 40 million listings may have 27% of garbage and merges of half its size, which says nothing of the true size.

With `search_cost --listings 10000000 --tight --memory 0.58 --edit-rate 1500 --edits 50000 --seqs N`, the earlier layout took:

| Age | Files, in bytes a listing | Heap | Both, over fresh |
| --- | --: | --: | --: |
| Fresh | 620 | 12.7 | |
| 7.5 seqs for a listing | 645 | 47.3 | 9.4% |
| 75 | 647 | 40.5 | 8.7% |

The instrument was wrong three times. The census of words counts seqs, so an aged first range gave too many words their features. Garbage reached 23% because the limit looked at the machine's memory, not at the one given.
And the oldest stretch became one segment, far larger than a full node could have merged.

## The options

| | Room that a merge needs | Parts for a term | Why, or why not |
| --- | --- | --- | --- |
| Today's segments, with 10% of garbage | 8% | 21 | It merges 5.0 versions, but does not fit. |
| Smaller segments | 2% | Over 50 | Each costs every search 10 µs. |
| Slabs that each have their own rows | None | 6 | A version has postings in 3.8 slabs, so rows would take 3.8 times the room. |
| Whole segments, whose lists are committed in slabs | The rows of the merge, which are 30% of it | 14, within 3% of room | No reader changes, but both sets of rows are in use until the end. |
| Each slab with a base and young runs of its own | None | 6 to 7 | Some 500 runs, each with its own quantiles, ordinals and tables between those. Each search would meet them cold. |
| **One run for all of a merge's slabs** | 2% | 7 to 9 | **Chosen.** Its slabs share one set of quantiles and ordinals. |
| Postings that name rows, and not seqs | | | They would not age at all, but rows and lists could never be merged apart, and every probe would need a rank. |

## The design

- A **segment** has the rows of a range of seqs. A flush or a small merge also gives it lists of its own, as before.
- A **run** has the lists of several neighbouring segments, in **slabs**, which are files for ranges of terms. Its *header* says what its lists' codes and bounds stand for.
- A **sweep** writes a run from older ones. Each slab is committed by itself, and the sources' slabs go as it passes them. Terms before its cursor are read from the new run, and the others from the sources.
- A sweep for the sake of garbage takes its next step only when the table has too much. So the size stays level.
- The segments of a run are merged by themselves, without any list. A posting of a dead row may then have no row.
- The columns that have codes get one dictionary for the run. Other keyword columns keep their segments' dictionaries, since one for the run could be as large as the table.

A fluid model of the peak's edits at 400 million listings chose the policy.

| Runs allowed | The largest sweep, of the table | Garbage | Versions merged: lists, rows | Mean GB | Peak over that | Parts for a term |
| --: | --: | --: | --- | --: | --: | --: |
| 8 | 0.3 | 10% | 6.9, 7.4 | 16.0 | 2.5% | 9.4 |
| 8 | 0.5 | 10% | 5.5, 5.6 | 15.9 | 2.6% | 9.0 |
| 10 | 0.5 | 10% | 4.5, 4.6 | 15.9 | 3.3% | 10.3 |
| 8 | All | 10% | 4.3, 4.4 | 15.5 | 3.1% | 8.8 |
| 8 | All | 7% | 6.5, 6.6 | 15.4 | 3.1% | 8.2 |
| 6 | All | 10% | 5.0, 5.2 | 15.5 | 3.4% | 6.6 |

So a sweep should have no limit on its size.

Ranks now have one count for each line of the file, which makes 1.14 bits for a seq. Cold merges, warming and the reserve for two large merges are gone.

**Converting.** A segment of an earlier format is a run of one slab. Once the cluster is at version 10 it is swept like any other, and its rows get the new ranks when they are next merged.

## What it does

On 32 quiet cores, by turns with the commit before, `search_cost --listings 10000000 --tight --memory 0.65 --edit-rate 1500 --edits 50000 --searches 1000 --threads 4 --seqs N` gave these medians and ranges of three runs:

| Age | A search's CPU in µs, before | With runs and slabs | Files and heap in bytes a listing, before | With runs and slabs |
| --- | --: | --: | --: | --: |
| Fresh | 507 (497-516) | 401 (387-401) | 596 + 12.5 | 545 + 8.7 |
| 7.5 seqs for a listing | 542 (538-559) | 426 (425-441) | 597 + 46.9 | 577 + 22.7 |
| 75 | 594 (577-607) | 421 (406-435) | 603 + 40.1 | 589 + 20.0 |

So searches take a fifth less, and an aged group 7% less room. But it is 8.3% larger than a fresh one and its searches take 6% more, where the aims were 7% and 5%. The earlier layout's fresh load had 9% of garbage here, and
the others 3 to 6%, which hides some of its ageing. Each whole run of the three took 22 s more CPU than before, outside the searches. That may be merging after the stores are opened, and has not been traced.

The next are single runs on a crowded machine, so they give counts and no times. The figures are of the second half of `search_cost --listings 10000000 --edits 10000000 --edit-rate 1500 --tight --memory 0.65`.

| | Versions merged: lists, rows | Bytes written for an edit | Parts for a term | Garbage | Mean MB | Peak over that |
| --- | --- | --: | --: | --: | --: | --: |
| Earlier layout | 6.9, 6.9 | 4,032 | 18.2 | 7% | 470 | 9.6% |
| Earlier layout, with all the room that it wants | 3.0, 3.0 | | 20 | 23% | 558 | 12.1% |
| Runs and slabs | 3.9, 4.1 | 2,279 | 7.2 | 15% | 488 | 6.3% |

All of some 2,090 searches had the same answers in both layouts. The earlier one merges less only with a peak that is a fifth higher. At this size a job of 16 MB is 3% of the group, which explains much of the new peak.

`cargo test -p epochal-store --lib steady -- --nocapture` runs the real policy over a fluid table of 400 million listings, beginning from the earlier layout:

| Of the peak | Versions merged: lists, rows | Peak over the mean | Parts for a term |
| --- | --- | --: | --: |
| The first half hour, while it converts | 9.3, 4.1 | 6.6% | |
| Hours 3 to 12 | 4.6, 3.8 | 2.4% | 7.9 |
| The next 36 | 4.5, 4.0 | 3.6% | 9.0 |

Three real nodes with 200,000 listings in one group went from release 0.9 to this layout under 1,000 edits a second, with a point in time open and each node killed once during sweeps. The referee found no violation.

**A wrong guess:** that every sweep can wait for garbage. A source with one large file of lists stays whole until the sweep ends, so its lists were kept twice, and the group grew by a fifth. Such a sweep is now hurried.

## At 40 million, and at the true size

`search_cost --listings 40000000 --edits 40000000 --edit-rate 6000 --tight` ran once, on `c619ccb6`, and took 47 minutes of four crowded cores. In its second half an edit had 3.7 versions merged in lists and 2.9 in rows, and a term had 6.8 parts.
All 400 answers that were checked were exact. But **the peak was 9.8% over the mean,** where the aim is 3%.

The same at a tenth of the size, with the least sizes of jobs shrunk alike, showed each job. The peak was one merge of rows, of a segment that the load had left, and that was a fifteenth of the group. No segment was ever split, so it needed
that room at every rewrite. The segments of version 9 would have done the same. The model had them too, but only sixteen equal ones. Such a segment is now cut into pieces the first time.
The next largest share was the slabs that sweeps had partly passed, with up to 3.8%, so there are now 256 slabs to a store and not 160.
With both, that small run's peak fell from 5.7% over the mean to **4.3%, which still misses the aim.** It had 35 segments of rows for 23, whose cost to searches was not timed.

The run at 40 million was then repeated once, on `1578a5ae` in its `perf` build. It took 56 minutes of two shared cores, with its files in memory, so its times say little. **The peak was 3.3% over the mean, which misses the aim by a little.**

| In the second half | `c619ccb6` | `1578a5ae` | The aim |
| --- | --: | --: | --: |
| Versions merged for an edit: lists, rows | 3.7, 2.9 | 3.43, 2.86 | 5.5 |
| The peak over the mean | 9.8% | **3.3%** | 3% |
| Parts for a term | 6.8 | 8.0 | |
| Answers that were exact, of 400 | 400 | 400 | |

The group had 1,825 MB, with 15.1% of garbage and 33 segments, and merges wrote 1,785 bytes for an edit. An edit took the groups 92 µs, of which 36 were for applying, 22 for flushes and 34 for merges, and the indexer 19.

At 400 million, where a machine's memory was 1.3 times its group, a pin of five minutes was closed without the burst of refused edits. But the 54 nodes had 5,000 major faults a second for 30 s, and then 300 to 1,900, and their merges took 16 cores
for the nine minutes that were left. That build still [saved all dead rows at each commit](what-a-commit-costs.md).

## What is left

1. **Count major faults at the true size again.** The aim of under 10 a second for a node was missed after the pin, and nothing has been done for it but cheaper commits.
2. **Ageing.** Live docs no longer have a count for each word, which is 3 of the 46 bytes that twelve hours add, by arithmetic. That leaves 7.9%, where the aim is 7%. Gaps between postings are about 16 of those bytes, ranks 12 and the live bitmap 11.
   A list of the low bits of offsets, for segments with over 16 seqs to a row, would save 9. But those would lose their live bitmap, and aged searches already miss their aim. Keeping the bitmap beside it saves 4.
3. Bounds are still written for every list, and the thresholds for lists' features still count seqs.

## The reserve of a small table

A swept table's reserve at first had all the lists of its largest unswept segment. For a table of one flush that was more than the table's half, which a merge had needed, and a simulated story's small write was refused on a tight disk. That part is now capped at half of the table.
