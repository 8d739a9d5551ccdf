# V5: the later pictures of a listing never found it

An independent test of vectors found that 8 of a listing's 20 pictures did not find it. A document has one posting in a term, so a further vector went to the next cell, and at last to none.

From cluster version 11, each goes to its nearest cell, and the second there to that cell's *lane* 1, which is a term of its own. Partitions number the lanes, so they have no gaps, and a search learns how many there are by counting four. Regions from before the upgrade are replaced one by one, and until then miss what they did.

Several codes in one posting would have taken attachments of any length in every layout. To compare all crowded documents exactly would read most vectors of the nearest cells if a document's are alike, as they often are. Neither was built.

These are made-up vectors of 384 dimensions on one node, in the build for tests, on crowded cores. Each build ran twice, and grew other cells each time.

| Listings | CPU of the load and its refiling, s | CPU of a `knn` at rest, ms | Its round trips |
| --- | --- | --- | --- |
| 8,000 with 5 unrelated vectors | 7.0 to 7.5; now 7.1 to 8.0 | 3.9; now 4.5 | 6; now 7 or 8 |
| 4,000 with 20 that are alike | 11 to 24; now 5.7 to 6.3 | 8.1 to 9.3; now 13 | 7; now 11 |
| 40,000 with one, not nested | 8.6 to 9.3; now 8.5 | 2.3 to 3.0; now 3.7 to 4.0 | 5, both times |

A cell's size still counts documents, so one holds more codes if their vectors are alike. The tests are those of [V4](v11-v4-nested-vectors-were-lost-after-a-bulk.md).
