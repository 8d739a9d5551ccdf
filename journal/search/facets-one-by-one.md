# Facets that fall back one by one

**Decided:** each aggregation is counted by codes if it can be, whatever the others need. Up to six more small keywords get codes, and a merge gives them first to the columns that searches have read.

## The problem

Only the first three columns of keywords had codes. One facet without them sent all of a search's facets to the rows, at five times the cost.

## The options

| Option | Verdict |
| --- | --- |
| **Fall back for each aggregation** | Chosen. One that reads rows gets only the matches that pass its filter, if the codes decide that. |
| **Six more codes of one byte** | Chosen. Most facets have under 255 values. It needs no new format. |
| **Codes for the columns that are read** | Chosen, as a hint in memory (`segment/searched.rs`). A segment that is never merged again keeps its codes, and a restart forgets the hint. |
| An option of the mapping that names them | Few would set it. |
| A tally for each aggregation | Not built. A tally spares the scan, but the scan is no longer the main cost: see below. A list keeps at most 16, and five facets under 25 pairs of choices would want 85. |
| One pass for the hits and the facets of a `post_filter` | Not built. The two searches now run side by side. The hits cost what a plain search does, which is a fifth of the whole at 400 million, so at most that could be gained there. |

## Results

One node with 13 groups and 1 million listings with descriptions, by the study's `measure.py`, on a crowded machine and beside merges. The hint was not yet in that build.

| Kind | CPU before, ms | After |
| --- | --: | --: |
| `match_all`, four small facets | 84 | 15 to 30 |
| `match_all`, five facets, one of thousands of makers | 98 | 39 to 52 |
| A category, five facets | 2.4 | 1.4 |
| Words in three texts, five facets | 3.5 | 3.8 |

`shop.toml`'s facets had codes already, and cost what they did.

## Facets under a shopper's choices

I expected the next gain from turning counts into cells, which led the profile. But the scan itself was not needed. Each facet is filtered by the other choices, so a document counts only if it has a chosen keyword.
The shortest lists that cover all the filters now drive, and the page is a search of its own (`search/gateway/facets.rs`). Clauses that the filters share are tested once, and cells that count nothing are not sent.
At 1 million listings that took five facets from 45 ms to about 20 on the same crowded machine, and eight from 55 to 34. A search that was narrowed by hand took 16.5.

Trimming each group's buckets before they are sent was weighed and left. There are 97,000 makers, so nearly every match has a cell of its own, and an exact top ten would need a second round.

What is left is those makers: they have no codes, so their rows are read and their keywords hashed. Global ordinals stop at 8,192 keywords. A `match_all` without any choice still scans every document.

## A wrong answer on the way

`count_in_place` used to count all aggregations or none. The sweeps of typos, written meanwhile, still took it so, and the two changes merged without a conflict.
For 18 minutes, a search with a typo lost the counts of every part in which its aggregation had no codes. Two tests of exactness showed it at once, but they had not been run again after the last rebase.
