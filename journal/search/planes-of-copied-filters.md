# Planes: a kept bit for each posting of a copied filter

> **In short.** What a filter's copy has said of a posting is kept beside the driver's list. At 400 million, facets with such a filter take a third less, and scored searches a quarter less.
> That is **3% of all searches' CPU, where a prototype that was handed its planes gained 8%.** Sorted searches gained nothing.

**The problem.** Two of the five hot tags have no mark, and searches with those were 8% of all and 16% of the CPU. Each posting was decoded and looked up in a [copy](copying-filters.md) of 50 MB,
after all other tests, since that was the dearest. Neither a posting nor the copy's answer ever changes.

## The design

A *plane* has a bit for each posting of one list, for one copy. It is learnt a superblock at a time, by the same masks and the same rule as the living are: once look-ups there have cost half of what learning does.
A list that has most of its plane tests the filter first, as it would a mark.

| Question | Answer | Not chosen |
| --- | --- | --- |
| At which epochs is it right? | At those of its copy. A plane says just what one copy says, and a search asks it only about postings that it could ask the copy about. A copy that is begun anew, or cut short for damage, gets a new id. | An epoch in each plane. Joined chunks change their epochs, so planes of the newest lists would have been made again and again. |
| Splits and regrouping? | They change no version's terms. A plane is of one list of one run, by its address, which a weak reference keeps from coming again. | |
| Where is it kept? | With the copies, in a quarter of their quota. Every 1,024 uses of filters, planes go whose run or copy has gone, as after a sweep or an index's deletion. If room is short, so do those that were not used meanwhile. | In the run. That frees it at once, but a copy that gives way could not take its planes along. |
| Who makes it? | The searches. | A task that makes all planes of a new run. That is 440 million postings for each filter, most of which no search asks about before the next sweep. It would look better in a short run, since its CPU is not a search's. Not built. |

## Measured

`search_cost` at 400 million, seed 8101, 8,458 searches, in the `perf` profile on a crowded machine. The two builds differ only by the planes, and ran side by side once. All answers equal 0.10's.

| Mean, in µs | Searches | Without | With |
| --- | --: | --: | --: |
| An unmarked tag, with a facet | 73 | 9,813 | 6,471 |
| Scored | 173 | 1,978 | 1,484 |
| Sorted | 429 | 987 | 1,010 |
| No such tag, facet or topic tag, as a control | 6,292 | 622 | 640 |
| The first three, in the mean of all searches | | 170 | 135 |

**That includes making the planes,** and the run stands for only twelve seconds of a replica, whereas a plane lasts until its run is swept. With `--served 60000`, which first runs a minute's further searches,
the facets took 4,623 µs in place of 6,671, the scored 1,563 in place of 1,582, and the sorted 1,021 in place of 1,099. That build had live masks too, and its control rose by 5%.

**Sorted searches** ask about a few postings in each superblock, so those earn their bits only after dozens of searches. Look-ups were still a fifth of their time after the minute. To learn sooner was not tried.

**Costs.** Nothing for edits or merges, and no format. A filter takes up to 55 MB for each group at 400 million, by reckoning. The copies have three quarters of the room that they had.
A plane's flipped bit counts as damage, as one in a live mask does.

**A wrong turn.** The first version had masks of its own, without locks, and fell back on the copy for a flipped bit. The live masks came out nearly the same, so it was deleted. The figures of the table are of that version.

**Tests.** `search/tests/filter_cache.rs` holds generated searches against the naive ones, at every readable epoch, with copies that end within a list, merges, a split, and little room. Three bugs are planted, as `plane-*`.
