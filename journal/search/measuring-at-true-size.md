# Measuring a group at its true size

> **In short.** `search_cost` builds one whole group of 400 million listings on one machine in 13 minutes. On `b2e1ba4` a search takes 5.0 ms there, as it does on a real cluster.

**The problem.** The last rewrite of the search was tuned at 20 million listings, and its costs at 400 million showed only on a cluster of 255 cores. Fixed costs
decide at the one size, and the lengths of lists at the other. [The program's guide](../../bench/costs/README.md) says what it does now, and what it leaves out.

## The choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How to load | 128 ranges of seqs in stores of their own, joined and then merged side by side: 778 s on 32 cores | One store that flushes and merges as it goes. Applying alone would take one thread 5 minutes, and its merges, by estimate, half an hour. |
| Other groups' passes | One store of plain lists runs them, untimed | Answering them with nothing. Unions would then have no threshold, and their answers could not be checked. |
| Dead postings | One version in 12 is killed after the merges | Real edits. Half of those hit the same few listings, so it would take some 64 million. |

A profile of the load was flat: no function had over 7%. The indexer works for all 13 groups, whichever are held.

## The baseline

`b2e1ba4` with `bench/costs/b2e1ba4.patch`, once, on a quiet AMD EPYC of 32 cores. The command was
`search_cost DIR --listings 400000000 --seed 36 --searches 10000 --edits 3000000 --check 200`, which measures group 0 of 13. All 200 answers were exact.

| Class | Of searches | Of CPU | Mean, µs | p50 | p99 | Sent no candidate | Postings scanned | Rows read |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| All words, sorted | 39.0% | 21% | 2,678 | 1,649 | 18,300 | 11% | 258,477 | 1,589 |
| All words, scored | 20.2% | 15% | 3,750 | 1,731 | 31,433 | 5% | 479,451 | 233 |
| All words, facet | 6.6% | 6% | 4,883 | 1,975 | 42,570 | 8% | 441,231 | 340 |
| One word | 17.7% | 22% | 6,143 | 1,453 | 86,627 | 82% | 544,527 | 3,909 |
| One word, facet | 1.9% | 10% | 25,685 | 10,269 | 229,109 | 84% | 3,692,202 | 38,620 |
| Any word, sorted | 3.4% | 5% | 7,892 | 2,876 | 83,443 | 77% | 450,452 | 8,278 |
| Any word, scored | 1.8% | 6% | 17,194 | 7,333 | 97,557 | 9% | 1,718,656 | 6,766 |
| Any word, facet | 0.6% | 11% | 89,051 | 40,467 | 798,557 | 31% | 12,231,406 | 60,292 |
| No word | 7.8% | 2% | 1,378 | 846 | 10,184 | 91% | 49,507 | 1,979 |
| No word, facet | 1.0% | 1% | 7,506 | 1,156 | 63,362 | 92% | 341,801 | 27,995 |
| Any of these with a topic tag | 9.8% | 16% | 8,450 | 2,673 | 95,989 | 10% | 419,724 | 22,740 |
| **All** | | | **5,040** | **1,662** | **66,726** | **33%** | 526,644 | 3,332 |

The p99.9 was 241,886 µs, and a search sent 8,145 candidates. The groups took 563 bytes for each listing, 179 of them in rows. A loaded version took 31.7 µs:
8.5 to apply, 10.6 to flush and 12.5 to merge. An edit took 22.8 µs to apply and 12.2 to flush, and the indexer 16.0, for 755 bytes of feeds. Only three merges fell
within the run, which is too few for a figure.

## Wrong guesses

- **That a checksum of the answers would compare two builds on one group.** It differed between runs of one build. Estimates of lengths collide, which changes the driver of a few searches,
  and so which of them the group sees. It is now printed only when all groups are measured.
- **That any range would do to learn the vocabulary from.** With the first 136,000 versions, features took 316 bytes a listing, and with the first 5 million, at a larger size, 228.
