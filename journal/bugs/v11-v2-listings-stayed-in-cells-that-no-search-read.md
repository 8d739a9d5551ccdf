# V2: listings stayed in cells that no search read

An independent test of vectors found that after a load by categories, up to 41 of 100 listings were not found by their own vectors, for good. A new category's first vectors go to far cells. One region is retrained into dozens of nearer cells, which fill a search's first ring, and the other regions keep their strays.

A vector's cell was the nearest of its day. So no cell that is still open, and at least as old, is nearer. From cluster version 11 a search reads the few cells that are like that for its query (`vectors/homes.rs`).

| Option | Verdict |
| --- | --- |
| Refile the strays after each training | Not built. They are lost until it is done, and each training would have to read its neighbours. |
| Keep each cell's radius | Not built. A region never changes, and older codebooks have none. |
| Go by the order in which regions were made | Chosen. It needs no new format and no write, and holds at every epoch. |

Release 0.10 loaded 120,000 made-up vectors of 24 dimensions, and this build searched that directory before and after the upgrade:

| Order | Missed, of 100 in each category | Recall of 10 |
| --- | --- | --- |
| By categories | 0, 0, 18, 25, 27 and 1; then none | 0.80; then 0.93 |
| Shuffled | None, both times | 0.98, both times |

This is `vector-bench --listings 400000 --by-category model`, with made-up vectors:

| Filter | Recall of 10 | Codes read |
| --- | --- | --- |
| None | 0.916; now 0.927 | 34,200; now 40,700 |
| A tenth, by price | 0.904; now 0.906 | 5,800; now 6,100 |
| An unrelated category | 0.982; now 0.980 | 1,780; now 1,750 |

A load costs nothing more. The strays stay where they are, so a query that is only near one may still miss it.

The new test showed a second cause, in a tight cluster of long vectors: the loose bounds of the first cell took all 4,096 comparisons. An independent test of the fix showed a third, in vectors far from the origin, whose codes tell nothing.
So a search that reaches that limit goes through each of those cells by itself, down to the bound that the query would have there. So does one that has ended above that bound, as it can where a code is too coarse for its bound to hold. Its time then grows with the size of such a lump.

The tests are in `api/own_vectors.rs` and `vectors/src/tests/growth.rs`. The twin of the simulated tests has the new cells, but its indexes are too small for that limit.
