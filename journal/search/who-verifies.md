# Who verifies a candidate

> **In short.** Whether a candidate has a search's other words is asked of those words' groups, and not of the nodes that hold the documents. Both were
> built, and the first was cheaper on every workload.

## The problem

A signature can only rule a posting out. Whatever passes is a *candidate*, and someone must say for certain whether it has the
search's other terms, and how often. Two kinds of node could know.

1. **The other terms' groups.** The driver's group sends each of them the candidates, and they look those up in their lists.
2. **The document nodes.** Each keeps a forward index, with one record for each version. The driver's group deals the candidates out
   by their slots, and each node reads their records.

The second promised a lot on paper. A candidate travels once, however many terms the search has. The work is even, whatever is hot.
Groups might need no rows. And a prototype had evaluated a record in 55 to 100 ns. So we built both.

**We kept the first.** It took less CPU on every workload, at the mean and in the tail, with a half to three quarters of the steps, and it needs
nothing more on disk. The second is commit `abf4702`, and the next commit removes it.

## What was built

Both designs share the plan, the scans and the rounds, so that only the verifier differs. The second ran in `search_cost` alone, with
a real store for each document node, and the same dead versions and unflushed edits as the groups had.

- A record holds term numbers, since hashes are not exact: at 32 bits, the peak at 400 million would get a wrong candidate about every second.
  Each node numbers the terms as it meets them. The first 65,536 take two bytes and the rest four, and only a repeated term has a frequency.
- A record is never decoded or decompressed. It is searched with vector instructions, and records are prefetched eight ahead.
- It kept every advantage of the first. Lists that are in the driver's own group are still probed there, and marks still decide hot tags.
- Only groups know document frequencies, so a scored pass asks them for those while the document nodes work.

The two gave the same hits, totals and facets for every search below. The program checks that.

## The numbers

`DOCUMENT_NODES=6 RUNS=2 WORKLOAD=peak search_cost DIR 10000000 15 10000` at that commit gives the first pair of rows. Each cell is the
mean, the p99 and the p99.9. The machine was overloaded, so the designs took turns in one process, and each search counts with its least
CPU time of two or three runs. Compare CPU only within a pair. There is no network, so a step costs far less here than in a cluster.

| Workload | Verifier | CPU, µs | Of that, verifying | Candidates moved | KB | Steps | Messages in a row |
| --- | --- | --- | --: | --- | --- | --- | --- |
| Peak, 15 groups | groups | 462 / 4,552 / 19,734 | 35 | 890 / 14,347 / 101,520 | 2.5 / 30 / 159 | 2.6 / 9 / 21 | 7.6 / 10 / 12 |
| | documents | 809 / 9,222 / 38,865 | 297 | 745 / 12,404 / 79,571 | 3.3 / 33 / 149 | 5.7 / 19 / 39 | 7.6 / 10 / 12 |
| Peak, 4 groups | groups | 532 / 4,906 / 22,658 | 31 | 678 / 10,416 / 83,576 | 2.0 / 23 / 140 | 2.1 / 7 / 17 | 7.4 / 10 / 12 |
| | documents | 799 / 8,816 / 45,787 | 246 | 627 / 10,196 / 69,470 | 2.5 / 27 / 140 | 3.8 / 13 / 31 | 7.4 / 10 / 12 |
| Browsing, 15 | groups | 953 / 7,104 / 20,339 | 29 | 2,981 / 75,927 / 306,791 | 8.1 / 115 / 386 | 1.5 / 7 / 21 | 6.6 / 10 / 10 |
| | documents | 1,920 / 27,119 / 76,837 | 749 | 2,892 / 73,079 / 306,791 | 9.2 / 141 / 488 | 2.6 / 13 / 29 | 6.6 / 10 / 10 |
| Browsing, 4 | groups | 980 / 7,378 / 21,042 | 24 | 2,518 / 63,911 / 272,175 | 7.4 / 99 / 336 | 1.5 / 6 / 20 | 6.5 / 10 / 10 |
| | documents | 1,710 / 23,473 / 72,586 | 604 | 2,480 / 63,342 / 272,175 | 8.1 / 113 / 403 | 2.0 / 9 / 25 | 6.5 / 10 / 10 |
| Repricing, 15 | groups | 425 / 4,354 / 13,634 | 30 | 674 / 11,578 / 50,061 | 2.1 / 23 / 116 | 2.4 / 8 / 16 | 7.5 / 10 / 12 |
| | documents | 717 / 7,923 / 29,258 | 240 | 560 / 10,010 / 47,235 | 2.8 / 27 / 102 | 5.1 / 15 / 33 | 7.5 / 10 / 12 |
| Repricing, 4 | groups | 492 / 4,748 / 15,234 | 27 | 494 / 8,424 / 40,670 | 1.6 / 18 / 75 | 2.0 / 6 / 14 | 7.3 / 10 / 12 |
| | documents | 678 / 7,371 / 26,408 | 186 | 452 / 7,676 / 40,670 | 2.0 / 20 / 88 | 3.5 / 10 / 21 | 7.3 / 10 / 12 |
| Long searches, 15 | groups | 8,035 / 30,532 / 38,979 | 487 | 6,795 / 42,068 / 127,259 | 23 / 100 / 217 | 30.7 / 76 / 97 | 11.9 / 16 / 18 |
| | documents | 10,288 / 38,721 / 81,579 | 2,197 | 4,155 / 22,266 / 110,965 | 27 / 78 / 239 | 46.2 / 76 / 84 | 11.9 / 16 / 18 |
| Long searches, 4; 4 million | groups | 4,248 / 13,908 / 23,668 | 216 | 2,548 / 16,410 / 78,675 | 12 / 43 / 146 | 18.2 / 36 / 45 | 11.5 / 16 / 18 |
| | documents | 5,834 / 21,782 / 48,500 | 1,027 | 1,995 / 10,911 / 68,969 | 14 / 41 / 158 | 28.3 / 49 / 78 | 11.5 / 16 / 18 |
| Many tags, 15; 2 million | groups | 163 / 1,295 / 4,778 | 14 | 300 / 6,056 / 26,002 | 1.3 / 14 / 48 | 2.7 / 10 / 24 | 7.4 / 10 / 12 |
| | documents | 269 / 3,274 / 9,973 | 93 | 260 / 5,157 / 21,675 | 1.8 / 16 / 55 | 5.1 / 17 / 42 | 7.4 / 10 / 12 |
| 18 words, 15; 4 million | groups | 379 / 3,233 / 16,867 | 31 | 1,040 / 16,851 / 89,109 | 2.6 / 29 / 136 | 2.7 / 9 / 24 | 7.7 / 12 / 12 |
| | documents | 745 / 8,482 / 41,211 | 320 | 834 / 14,868 / 82,181 | 3.3 / 33 / 143 | 6.1 / 20 / 52 | 7.7 / 12 / 12 |
| Long texts, 15; 1.5 million | groups | 796 / 9,039 / 55,838 | 55 | 3,978 / 57,280 / 289,805 | 6.7 / 93 / 406 | 3.4 / 13 / 53 | 8.2 / 12 / 14 |
| | documents | 2,013 / 23,665 / 101,818 | 1,143 | 2,473 / 37,370 / 129,307 | 6.4 / 65 / 261 | 7.6 / 28 / 74 | 8.2 / 12 / 14 |

Unless it says otherwise, a row has 10 million listings and 10,000 searches. There are 6 document nodes with 15 groups, and 4 with 4. The
long searches were 1,000 and those of long texts 2,000, so their p99.9 is one or two searches. `relisting.toml` has the peak's searches.
`TERMS=53,103` makes titles of 18 words on average. `TERMS=160,280` makes them 41 to 71 words long, which stands for descriptions: those
get no signature.

**A record is read in about 400 ns, and a probe takes about 40.** Candidates ascend, so a probe walks one compact list, and neighbouring
candidates share its blocks. Each record is three or four cache lines at a random place, after one more line that says where, and every line's
checksum is verified. The profile shows mostly the prefetches themselves, which we take for misses of the TLB, since files are mapped in small pages.

**A free verifier would not have won either.** Probes are only 2 to 8% of the first design's CPU. Without its verifying, the second takes
512 µs for the peak, where the first takes 462 with it. We put the difference down to the row that the driver reads for each candidate's slot, and to the extra steps.

**Candidates hardly travel twice.** Sending each just once saved 16% of them at the peak, and 39% in long searches. Most searches have
one or two other lists. So the first design asks one or two groups, and the second always asks every document node. Its gaps between seqs are
also wider, so it sends more bytes, except for long texts.

**Neither has fewer messages in a row,** since the first design also probes all of its groups at once.

### Disk and edits

| For each listing and replica | The groups' files | Records | Their dictionaries | A write to the groups | To the records |
| --- | --: | --: | --: | --: | --: |
| 4 groups, 4 nodes | 466 B | 167 B | 21 B | 29 µs | 7.6 µs |
| 15 groups, 6 nodes | 645 B | 164 B | 26 B | 38 µs | 9.3 µs |
| Titles of 18 words | 831 B | 243 B | 47 B | 41 µs | 14 µs |
| Long texts | 1,125 B | 690 B | 133 B | 80 µs | 30 µs |

Writes are those of the load, with flushes and merges. The groups' figure includes making and analysing the document, which is 6 µs in the
first two rows, and the records' does not. A record looks each of its terms up in a table of millions. That was not tuned, and might be halved.
It would still be an eighth on top of the 33 µs that [an edit costs](../writes/cost-of-an-edit.md). A dictionary whose numbers are in old records also
cannot forget a term, which we did not solve.

## If groups kept no rows

The full second design moves the sorted and filtered values into the records, and drops the groups' rows. We did not build that. These are
sums of measured parts, at 10 million:

| Bytes for each listing and replica | 4 groups | 15 groups |
| --- | --: | --: |
| The groups' rows, which would go | -86 | -236 |
| Records and dictionaries | +188 | +190 |
| One copy of the values, as large as a row | +17 | +17 |
| **The change** | **+119** | **-29** |
| The same with the prototype's record of 127 B, values included | +62 | -83 |

So it saves 3 to 10% of the 850 B that files take with 15 groups. That is little because [rows were packed](../storage/fitting-in-memory.md) to 17 B
each. It would save more with more groups, but a version cannot have more rows than terms.

An edit would about break even. Going from 4 rows to 14 cost 8 µs, so all 14 cost at most 11, against the record's 9. Every group would
still have to hear of each delete, to know which postings are alive.

Searches would pay. Short lists and the lists of tags have no values beside their postings, so today the driver filters and ranks those
by its rows. At the peak, 3,500 such postings a search pass the signatures (89,000 at the p99), and they would all travel, where 750 do
now. That is up to 1.4 ms more at the measured price of a record, or 0.2 ms at the prototype's, on a search that takes 0.46 ms.

## What each carries

| | Groups verify | Document nodes verify |
| --- | --- | --- |
| Score functions | In the driver, from its rows, with no message. Bounds can prune. | The same with rows. Without, every candidate travels to be scored. |
| Collapsing | A collector in the driver, on a covered column | The same with rows. Without, a collector on each node, and a merge. |
| Nested aggregations | A collector in the driver. A single list needs no message. | Likewise. Without rows, every match travels. |
| Phrases and slop | Postings have no positions, so the gateway reads the candidates' sources. At most 100,000. | **Better.** A record with its words in order would decide a phrase in the same round. |
| Objects that are `nested` | Not by postings alone | **Better,** if records kept the objects apart |
| Hot terms | Probes land on their groups, unless they have marks | **Even** |
| Code | 220 lines to probe and verify | As many, and a dictionary, a second store, and their repair. Probes stay, for local lists and statistics. |

Three of the four features that we will need want the values where the scan is, and rows give them that. Phrases are the real loss. They
do not need records for every search, though: a document node could check a phrase against the source that it already has, and
return a bit instead of the document.

## Wrong guesses

- *A record takes 55 to 100 ns.* The prototype's were in an array. In a store, with versions, checksums and mapped files, it was four to seven
  times that. Huge pages and a quiet machine would narrow the gap.
- *Verifying is where the time goes.* Once signatures are there, scanning is.
- *One hop against several.* That was true of the journeys from group to group, which parallel probes had already replaced.

## What this does not show

Nothing here ran at 400 million, or on a network. A probe will get dearer as lists outgrow the caches, and a record will not. But a probe would
have to become ten times as dear to draw level, and a network charges for steps, of which the second design has twice as many. The one-process
count also cannot show what even work is worth when a hot group is full.
