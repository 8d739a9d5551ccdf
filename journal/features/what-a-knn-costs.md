# What a `knn` costs

At ten million vectors, [a cluster](the-codebook.md#ten-million-in-a-cluster-the-goal-was-missed) spent 24 ms of CPU on a search, where 6 were predicted and the goal allows 5. One filter had a recall of 0.843.
We blamed the refiling for both. It was the main cause of neither.

## The method

One node with one copy, 12 partitions and 2 groups had **5 million made-up vectors** of 384 dimensions, in 7,596 cells. Its data was in memory, and its build was `perf`.
It had four cores, which it shared with the client and with builds, on a machine whose load was 100 to 200. The same searches on the same program took 9.5 ms and, twenty minutes later, 7.4. So only figures taken by turns can be compared.

    epochal node --found 1 --partitions 12 --groups 2 --memory 6G ...     # all roles, and itself as the only seed
    vector-bench --nodes ADDRESS --pids PID --listings 5000000 load --clients 16     # then recall, and run

The load took 487 s, and the 1.9 million that it left were moved in 132 more. For the CPU of each kind, the bodies that `run` sends were recorded and sent again, three at a time and without edits.
The *mix* is that of `run`: half without a filter, and a tenth with each. A category counted as *own* if one of the query's 100 nearest is in it.

## The cause

| ms of CPU, before any change | None | A tenth | A hundredth | A thousandth | Own category | Another | The mix |
| --- | --: | --: | --: | --: | --: | --: | --: |
| While 1.7 million waited to be moved, with the CPU of that | 10.0 | 22.0 | 30.3 | 56.0 | 14.7 | 47.2 | 22.0 |
| Just after | 6.2 | 10.7 | 15.5 | 29.2 | 7.1 | 16.1 | 11.0 |
| Half a minute later | 5.3 | 10.1 | 14.5 | 24.2 | 6.5 | 13.1 | 9.5 |

**The prediction was of a search without a filter, and the run was of the mix,** which cost 1.8 times as much. It counted codes, of which a filter leaves few. But a filter reads two to six times the cells, and each is a short list in each of about six runs and the memtables.
At a thousandth, a search also took a census, which scans every document, and so grows with the index and not with its root.

That accounts for most of the 24 ms, by arithmetic and not by a run. At ten million a search reads 1.4 times the cells and 1.7 times the codes, and a census twice the documents, so 9.5 ms become about 16.
The 24 were also all of the cluster's CPU, with the edits, the last of the refiling and the searches that were refused.

## The recall of a small category

With nothing left to move, an unrelated category still had 0.871. The model had 0.865 at 2.5 million, where a first ring has 67 cells, and showed why:

| Listings in the category | Recall | Cells with a match | Of those, read | Recall if 134 are |
| --- | --: | --: | --: | --: |
| 1,025 to 2,000 | 0.73 | 147 | 87 | 0.98 |
| To 4,000 | 0.75 | 133 | 92 | 0.98 |
| To 8,000 | 0.75 | 118 | 84 | 0.92 |
| To 16,000 | 0.93 | 86 | 79 | 1.00 |
| Over 32,768 | 0.97 | 73 | 69 | 1.00 |

A few strays near the query make the rings' counts look like those of a random filter, so the rings stop before the category's own cells. Yet such a filter has had its census, which tells just where it is.

| When a last ring brings the cells with a match to twice the first ring's | Recall in the model | Cells read |
| --- | --: | --: |
| Never | 0.869 | 72 |
| If the later rings are half as dense again as the first, or as much thinner | 0.926 | 80 |
| Chosen: if the filter is narrow and on terms, and under a quarter of it is in the first ring | 0.980 | 88 |

On the node, **0.871 became 0.991,** and the other five recalls stayed as they were: 0.991, 0.995, 0.992, 0.960 and 0.996.

The price is that the choice of cells now depends on whether a filter names any term, and not only on its matches. The second row would have kept that, but it gains half, and chance sets it off for a narrow range of prices, whose census is dear.
The story of drift sends some filters with a range of names beside them. It now tells the twin which, and is otherwise as it was.
It also passed with the last ring switched off, so a new story has a category in which that changes answers.
Its first draft demanded such a change of every seed. The third had none, though all its answers were the twin's, so it now demands one of all seeds together.

## What each change gains

One program had a switch for each, and they took three turns. Every hit and score was the same as the old program's, except with the last ring.

| Change | Measured on | Without it, ms | With it alone, ms |
| --- | --- | --- | --- |
| A short list's records are tested in a row, and not each found by its place | A hundredth | 10.2, 9.1, 9.5 | 8.8, 6.4, 7.4 |
| | The mix | 7.03, 6.54, 6.75 | 6.45, 5.77, 6.27 |
| A filter without lists has a census only if the next ring has a sixteenth of all cells | A thousandth | 18.5, 19.4, 19.1 | 12.4, 12.2, 14.1 |
| | The mix | 7.03, 6.54, 6.75 | 6.27, 6.33, 6.52 |
| The next cell's lists are loaded while one is read | The mix | 7.03, 6.54, 6.75 | 6.59, 6.37, 6.93 |
| | The mix, beside the other changes, in shorter turns | 6.13, 5.97, 5.78 | 5.79, 5.63, 5.72 |
| The last ring, which is for recall | Another category | 8.6, 9.5, 9.2 | 9.3, 10.6, 12.3 |
| A `hybrid`'s page is made of its fused hits, without a search | The mix of `hybrid` | 9.44, 9.09, 9.39 | 8.43, 8.97, 8.71 |
| **All** | The mix | 7.30, 6.90, 6.81 | 5.79, 5.63, 5.72 |
| | The mix of `hybrid` | 9.44, 9.09, 9.39 | 7.44, 7.82, 7.25 |

With `run --searches 625 --edits 1500 --seconds 10`, which overloaded the 2.3 cores that the node got, it did 212, 254 and 203 searches a second without the changes, and 261, 254 and 235 with them.

## What stands in the way

The goal is still missed. By the same arithmetic, the mix takes about 9 ms at ten million, so 32 cores might do 3,000 a second beside the edits. That was not run.

A search without a filter reads 75,000 codes and 3,100 centroids, which is 5.4 MB. One core of that machine copied 3.3 GB a second (`perf bench mem memcpy`), so the roofline was 1.6 ms, against 3.7.
A hundredth reads 380 cells. Their records and all the centroids are about as many bytes, but it takes 7.8 ms. No function is to blame:

| Share of the CPU, after the changes, % | None | A hundredth |
| --- | --: | --: |
| Copying lines and verifying them | 20 | 10 |
| Bounds of codes | 13 | 2 |
| Centroids | 7 | 8 |
| Testing the filter | 3 | 19 |
| Finding the lists, and who is alive | 7 | 16 |
| Allocating and moving memory | 8 | 10 |
| Keeping the best | 9 | 7 |
| JSON, and the exact comparison | 7 | 4 |
| The rest, mostly in parts of under half a percent | 26 | 24 |

A filtered cell costs about 20 µs, whatever passes, because it is several lists of about a hundred postings. These could change that, and none was tried:

1. **Fewer lists for a cell.** Merge the cells' terms into one run sooner than words are. They are few, and always read whole.
2. **One call for many lists,** which opens a column once for each run, and makes no sets of postings.
3. **Fewer cells under a random filter.** Its recall is 0.99 here, and 0.96 to 0.98 on embeddings, where the goal is 0.90.
4. **Faster refiling.** It doubles a search's cost while it lasts, and still takes one region at a time.
