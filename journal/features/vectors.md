# Vectors in one cell

The question was how embeddings can share the index's one snapshot, without making the commonest edit, a change of price, dearer. [The guide](../../docs/vectors.md) has the contract.

The plan is an inverted file: the cells of a quantizer are terms, and their postings carry short codes. This first part has one cell, trains nothing, and fixes the formats.
A prototype of the whole had matched HNSW on one core without a filter (recall 0.955 in 0.8 ms at 1.28 million vectors), and had inserted for a ninth of its cost.
A graph was not considered further, since its answers depend on the order of insertions and merges, which differ between replicas.

## Where a vector lives

| Option | A change of price, in µs of CPU | |
| --- | --: | --- |
| No vector | 17 | |
| In the source, as JSON | 95 | Each edit copies and parses 5 to 8 KB |
| In a second table of the partition, with 80 bytes in the document's row | 18 to 24 | Chosen |

Those were estimates, made with fields of the same sizes. The row has a hash of the vectors, and each one's cell and code. So its posting can be removed without reading the vector, and a replacement with
the same vector keeps the stored one. The source has `[]` in each vector's place, and the row says where. So a reader needs no mapping to put them back, and neither does a salvage.

Vectors are kept as floats, and not as the text that was sent, which is three to five times as long. The price is that they come back in another spelling, as from OpenSearch 3.
That first made a patch with the same vector look like a change, so the partition now compares such a patch after it has taken the vectors out.

The partition makes the code, and not the gateway. A script's update, a restore and a mapping that changes under a write then need no path of their own.

## Where a code lives

| Option | Why |
| --- | --- |
| A column of the groups' rows | Every group that has any word of the document would store it, and a scan would miss the cache for each |
| An *attachment* of the cell's posting | Chosen. One group stores it, a scan reads it in order, and a merge carries it from list to list |

An attachment's width belongs to its list, and older segments have none, so no new format of segments was needed.

## Which code

One bit for each dimension, after a rotation (RaBitQ), has an error that falls with the root of the dimension. That is small at 384, and useless at 3. So there are three codes:
the floats themselves up to 32 dimensions, a byte for each up to 255, and signs beyond. Each gives a bound as well as an estimate.

All of them use only operations that IEEE 754 defines exactly, in a fixed order. Wider instructions are chosen at run time, and only do more of those at once.
Recorded hashes of codes and of feeds guard that. They have been run only on x86-64.

## How many are compared exactly

The prototype compared a fixed 100, which gave a recall of 0.991 at 320,000 vectors. But vectors that lie close together have codes that differ less than their errors, and a fixed number then misses in silence.
So the gateway goes on while a bound, which is the estimate and two standard errors, beats the k-th score. It stops at 4,096.

A filter that leaves at most 1,024 vectors has them all compared. That is decided by counting them, and never by an estimate of a list's length, since gateways differ in those and must not differ in their answers.

## Hybrid search

The fused hits become a query for just those versions, and one more search takes the page from them. Sorting them at the gateway would spare that round trip, but `collapse`, `search_after`
and further sort keys would each need a second implementation.

| Where pipelines are kept | Why |
| --- | --- |
| A list of their own in the catalog | It would repeat what stored scripts have: a history for pins, the continuous backup, restores, salvage, and a limit on their size |
| Among the stored scripts, under ids with a `#`, which no script can have | Chosen. It needs no new format |

The formulas were read in the source of OpenSearch's `neural-search`. They were [later compared](the-codebook.md#against-opensearch) with a running one.

## Measured

WANDS's 42,994 real titles and 480 queries were embedded by `all-MiniLM-L6-v2`, as 8-bit ONNX. Prices are random. One node with one copy was asked through HTTP, on three cores of a busy machine, so times are noisy.

| Filter on the price | Recall of 10 | The worst query |
| --- | --: | --: |
| None | 0.998 | 0.9 |
| A half | 0.999 | 0.9 |
| A tenth | 0.998 | 0.9 |
| A hundredth | 1 | 1 |

An unfiltered search took 5.7 ms of CPU in an optimized build. The index took 9.7 MB without vectors, and 79 MB with them. These are three turns of 100,000 changes of price, in µs of CPU each:

| Build | Without vectors | With them |
| --- | --- | --- |
| Optimized | 17.0, 19.5, 18.2 | 20.2, 16.5, 21.4 |
| For tests | 19.0, 18.9, 24.5 | 23.4, 23.1, 23.1 |

By WANDS's labels, nDCG at 10 was 0.674 for a `match` of the title, and 0.716 for a `knn`. A `hybrid` of 50 of each had 0.726 by `min_max`, and 0.732 by ranks.

A cluster of three nodes and four groups, on the same cores, was loaded with those vectors and 157,006 that were made up, each as a real one plus half of another. One client searched it:

| Filter on the price | Recall of 10 | The worst query | CPU of all nodes, ms | Median, ms | p99, ms |
| --- | --: | --: | --: | --: | --: |
| None | 0.998 | 0.9 | 26 | 19 | 65 |
| A tenth | 0.996 | 0.7 | 9.1 | 8.8 | 23 |
| A hundredth | 0.998 | 0.9 | 8.7 | 6.0 | 15 |
| A thousandth | 1 | 1 | 5.1 | 5.3 | 14 |

**That is about eight times the prototype's time for each code.** Only a sixth of it is the arithmetic. The rest is the ordinary pass, which copies and verifies the codes, reads every posting's seq,
and asks whether each is alive before it looks at any bound. In the narrowest searches, the largest part is decompressing vectors, which hardly shrink. Neither has been tuned.

## A salvage set edits aside

Its test passed three times before large merges wrote runs, and then failed in three runs of four, so we blamed the new layout. That was wrong. A document that was rescued from a damaged segment came back with its vectors in its source.
An edit of its price then cost as much as a new vector, and a bulk of over 1,280 such edits ran out of the budget that it had kept to the first time. How many were rescued went by the time of the checkpoint.
A rescued version now brings its vectors apart from its source, so the edit costs what it did.

## What came next

[The codebook](the-codebook.md), with a faster scan, radial searches, and vectors in nested objects.
