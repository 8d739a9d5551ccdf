# Attacks on covering lists, parallel applying and vacant seats

Someone who wrote none of it read the server's changes from `66e4d288` to `4cbeea98` for ways to lose confirmed data or to answer wrongly, and tried the likeliest on real processes. All were debug builds, on a busy machine.

**Found:** one way to lose acknowledged writes, by [`--without-seed` beside a vacant seat](../bugs/t-without-seed-left-a-false-vacancy.md). It is fixed.

**Missed:** that a dropped index raised the catalog's version twice, which `4cbeea98` fixed. The line was read and taken for harmless, and these upgrades ran past it. The check of promises found it.

## Against `b2e1ba4`

`testing/differential/twin.py` gives the release and the new build the same bulks, of up to 4,000 writes, of which 38% are edits and deletes. It compares each item's outcome, and the hits, sort values, scores, totals and facets of random searches,
also under pins while writes go on. From the third run on it compared versions, filtered sources and scrolls too. The two servers number their versions differently, so ties are checked by `_seq_no` and against a longer page.

The documents have several texts, arrays, repeats up to 300, texts of 31 to 33 words, synonyms, n-grams, `copy_to`, nested objects, wide rows, missing and extreme numbers, and columns that turn multi-valued. The mapping grows, and the words' frequencies drift.

| Commit | The new build's cluster, and what was done to it | Writes | Searches | Wrong |
| --- | --- | --: | --: | --: |
| `91bc9804` | 3 nodes of 1 GB, 3 groups, some 80 split terms | 240,000 | 16,100 | 0 |
| `91bc9804` | Loaded by the release, upgraded while it served, and converted | 180,000 | 7,600 | 0 |
| `bee69a50` | One node with narrow documents, killed and started at the end | 640,000 | 17,500 | 0 |
| `bee69a50` | One node killed, one wiped, all killed, and then regrouped from 4 groups to 6 on 9 nodes | 110,000 | 18,700 | 0 |
| `9cde2f8c` | Loaded by the release; one node upgraded, killed and taken back; all upgraded and converted, with pins from before | 120,000 | 18,300 | 0 |
| `06825b9c` | 3 nodes, 5 groups | 100,000 | over 13,700 | 0 |

The script's first form reported two kinds of difference, 65 in the first run, that are no bugs and are not counted above. With `track_scores`, ties are not in the order of `_seq_no`, in the release too. And version 8 rounds the bounds of a
`range` aggregation to a `float` on purpose. That one also shows that the comparison notices a facet which is slightly off.

## Against models

| Attack | Outcome |
| --- | --- |
| Exact totals and facets of words in up to 95% of 500,000 documents, from five clients beside a stream of small edits, fresh and under recent pins (`9cde2f8c`) | 24,834 answers at 2,428 epochs were all exact. |
| Each seat vacated in turn, by a kill, a freeze and a lost disk. Beside each vacancy, both survivors were wiped and rolled back, one at a time, and killed together (`bee69a50`) | All 2,131 acknowledged writes were kept, and no fresh read was stale. |
| After each seat was given back, a survivor rolled back to a copy from the vacancy while the third was frozen | It waited for the third, all three times. |

## Suspected, and sound on a closer reading

- A word that is refused a number and gets one later in the same flush has an era that begins at that row, and `complete_until` guards the rows before.
- A remainder is a distance over the column's divisor, so every code must begin on that grid. The samples are of kept rows only, so each does.
- A merge carries a whole chunk of features at once, and the writer has room for two. It is never more than one behind.
- A node's reporter reads replicas that it does not run. A replica leaves its slot as its keeper ends, so none is reported after that.
- The scrub of a log resets its preallocated length under the lock for appends, so no zeros stay in a file that is not the last.

## Not tried

True power cuts of preallocated logs, which were only killed. Full disks, also during a conversion. Damaged bytes in format 4, and copies resumed from another peer. Relays, repartitioning, `--speculate` and overload.
Replacing a member at a new address beside a vacant seat, and `--lost-for-good` on real processes. A keyword that earns its mark: one attempt did not bring that about. Anything at the scale of millions.
