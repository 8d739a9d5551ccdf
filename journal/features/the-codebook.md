# The codebook

[Vectors in one cell](vectors.md) suited a few hundred thousand. The question was how to divide ten million with no step of training, while a search's candidates follow from its request and its epoch alone.
[The guide](../../docs/vectors.md) has the contract, and [the internals](../../docs/internals/searching.md#vectors) the design.
[A later entry](what-a-knn-costs.md) explains the miss at ten million, and changes the rule for small categories.

## Where it lives

| Option | Why |
| --- | --- |
| A hidden index, with a generation in the coordinator | The first plan. Every list of indexes, backup, restore and limit would have had to know of it |
| Rows in the partitions' table of vectors | Chosen. An epoch then has exactly one codebook, and pins, moves and repairs need no new code |

So no backup has it, and a restore or a follower grows its own. That costs the refiling again, and the two may miss different neighbours.

A gateway files a vector, since a partition would need the whole codebook to apply an epoch. A filing names the last epoch at which it holds, and a retired region is dropped only when it is empty after that.
A late or missing filing goes to the first cell. So a slow gateway costs a reissue, and never a vector.

One operation serves growth, drift and shrinking: a region is retired and trained anew. Its vectors go to whichever cells are then nearest. From empty to ten million, a vector is moved 0.8 times.

## Which cells to read

`vector-bench model` grows a codebook in memory. These are ten million vectors in 10,761 cells, with [the benchmark's data](../../bench/vectors/README.md#the-vectors): 42,577 are of real titles, 1.24 million of recombined ones, and the rest are sums of two.

| Cells read, in roots of all | Chosen among so many times as many | Recall of 10 | Codes |
| --: | --: | --: | --: |
| 0.7 | 16 | 0.934 | 80,000 |
| 1 | 8 | 0.944 | 112,000 |
| 1 | 16 | 0.948 | 112,000 |
| 1 | 32 | 0.955 | 112,000 |
| 1.5 | 16 | 0.962 | |

We took 1.125 and 32. Two rules for filters failed first:

- **An unrelated category** had a recall of 0.77 to 0.81. Its matches are all far from the query, where the centroids' order says little. So the rings go on if the matches grow denser further out.
- **The eighth root of a filter's narrowness** was enough for the model's embeddings, with 0.95 at 600,000. On 1.28 million made-up vectors in tight clusters it gave 0.90 for a hundredth, and 0.80 for a thousandth. So the cells grow by the fourth root.

## Measured

### Recall

This is `vector-bench --listings 10000000 --data FOLDER [--by-category] model`, with the final rules. The goal was 0.95 without a filter, and 0.90 with one or by categories.

| Filter | In a random order | Codes | By categories | Codes |
| --- | --: | --: | --: | --: |
| None | 0.958 | 124,000 | 0.924 | 119,000 |
| A tenth, by price | 0.963 | 23,000 | 0.940 | 23,000 |
| A hundredth | 0.976 | 4,000 | 0.959 | 4,000 |
| A thousandth | 0.974 | 720 | 0.962 | 720 |
| The query's category | 0.978 | 46,000 | 0.958 | 41,000 |
| An unrelated one | 0.937 | 57,000 | 0.911 | 52,000 |

The guide's figures for 600,000 are of `load` and `recall` on one node with one copy, on crowded cores, and still with the eighth root.

### Ten million in a cluster: the goal was missed

The goal was 5,000 searches a second, half of them filtered, or 3,000 of `hybrid`, beside 12,000 edits. Three nodes with 12 partitions and 2 groups shared 32 cores with the client. Their data was in memory, so syncs were free.
**All vectors were made up,** since that machine had no WANDS. It ran once, at the commit that followed "Divide vectors into cells that follow them".

    epochal cluster up --dir DIR --partitions 12 --groups 2 --memory 12G
    bench/vectors/run epochal DIR --listings 10000000 load --clients 36     # then recall, and run

The load took 166 s, at 469 µs of CPU a listing. It left 7.8 million to be moved, at about 25,000 a second, while 27 cores were idle. The run's time did not allow waiting for that, so everything below was measured during it or just after.

With 2 to 1 million still to be moved, recall was 0.995 without a filter, 0.98 to 1 by price and in the query's category, and **0.843** in an unrelated one. One search took 9 to 22 ms. The first figure is so high since retired cells are long.

| Offered, with 12,000 edits | Seconds | Searches done a second | Their p99, ms | Edits done a second | Their p99, ms | Cores | Still to be moved, at the end |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 2,500 `knn` | 15 | 1,180 | 804 | 6,500 | 57 | 29 | 460,000 |
| 5,000 `knn` | 45 | 1,190 | 569 | 3,000 | 53 | 30 | 0 |
| 3,000 `hybrid` | 20 | 1,150 | 546 | 4,700 | 37 | 30 | 0 |

The rest got a 429. All 150 repeats of pinned searches gave their first answers, while the cells went from 13,571 to 14,384.

**So a search took about 24 ms of CPU, where the goal allows about 5.** No profile was taken there. At 600,000 a search takes 3 ms, and a code about 30 ns, which would make 6 ms at ten million.

### A change of price

Two nodes had 100,000 listings each, with and without vectors. They took four turns of `run --searches 0 --replacements 0 --edits 8000 --seconds 10`, on crowded cores.
Without vectors that took 0.43, 0.51, 0.51 and 0.43 cores, and with them 0.52, 0.49, 0.55 and 0.56. That is 1.13 times as much, and the goal was 1.3.

## Against OpenSearch

`testing/differential/hybrid.py --searches 1500 --seed 2` compared 6,000 searches with OpenSearch 2.19.6, whose plugins are those of 2.19.1.

| Kind | The same | OpenSearch's graph missed a neighbour | OpenSearch refused a page beyond the last hit |
| --- | --: | --: | --: |
| `knn` | 1,429 | 71 | |
| By a radius | 1,498 | 2 | |
| In nested objects | 1,417 | 83 | |
| `hybrid` | 1,464 | 34 | 2 |

No formula of `hybrid` had to change. Earlier seeds showed [the differences that the guide lists](../../docs/vectors.md#what-differs-from-opensearch), which this one avoids. That version has no `z_score`, weights of ranks, `filter` or `collapse` in a `hybrid`, so those are still only read in the source.

## A story that could not keep its word

The story of drift ended by asserting that some region had been dropped, and failed at its second seed. Its log showed a tender that looked and found nothing due: 380 vectors stay below the 450 at which that region was to be replaced.
So it had passed by luck. Its faults and edits are as they were. It now ends with a clearance, after which every seed must drop a region.

## What is left

1. Profile ten million, once at rest and once just after the load. These are suspects, and none is confirmed:
   - An emptied cell is read until its region is dropped, and the bounds of its dead postings are worked out until a merge removes them. The scan could skip a term whose count is zero.
   - A search that is refused at a later step wastes its earlier ones, so the overload may have cost more than it shows.
   - A `hybrid` and the fourth root were each never timed alone at this size.
2. Move vectors faster while cores are idle. One gateway does it, in at most six batches at a time.
3. Raise the recall for a category that is far from the query. On made-up vectors, more cells hardly helped.
4. Time the main job with and without this work, and OpenSearch's `knn` at equal recall. `bench/vectors/run opensearch` is written for that, and has not been run.
5. Run the recorded hashes on a processor other than x86-64.
