# Measuring a group at its true size

> **In short.** `search_cost` builds one whole group of 400 million listings on one machine in 13 minutes. On `b2e1ba4` a search takes 5.0 ms there, as it does on a real cluster.
> With covering lists it took 3.5 ms, and with wide windows and lean segments it takes 2.0, where the aim was 1.0.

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

## With covering lists

`cb6716e8` with [live postings at any epoch](live-postings-at-any-epoch.md) and [the lazier merges](../storage/merges-that-fit.md), once, by the same command on another machine of that kind.
All 200 answers were exact. To shorten the load, a scratch change had the indexer skip new documents' postings in other groups. A profiler was attached, which the baseline had not.
The gateway's time rose from 78 µs to 155, probably because of that.

| Class | Of CPU | Mean, µs | Of the baseline | p50 | p99 | Sent no candidate | Postings scanned | Rows read |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| All words, sorted | 15% | 1,324 | 0.49 | 869 | 8,622 | 90% | 225,750 | 1 |
| All words, scored | 11% | 1,887 | 0.50 | 1,174 | 12,401 | 90% | 370,821 | 4 |
| All words, facet | 6% | 3,373 | 0.69 | 1,094 | 46,559 | 91% | 458,562 | 13 |
| One word | 24% | 4,720 | 0.77 | 1,182 | 59,192 | 88% | 1,303,090 | 757 |
| One word, facet | 13% | 23,988 | 0.93 | 7,467 | 179,817 | 87% | 3,844,789 | 13,563 |
| Any word, sorted | 7% | 6,832 | 0.87 | 2,453 | 88,083 | 81% | 402,648 | 4,081 |
| Any word, scored | 6% | 11,075 | 0.64 | 3,628 | 167,779 | 82% | 1,175,517 | 4,982 |
| Any word, facet | 13% | 67,830 | 0.76 | 30,030 | 514,363 | 79% | 12,030,221 | 16,874 |
| No word | 3% | 1,320 | 0.96 | 836 | 8,536 | 89% | 49,813 | 0 |
| No word, facet | 2% | 6,785 | 0.90 | 1,217 | 50,512 | 90% | 335,266 | 0 |
| Any of these with a topic tag | 24% | 8,791 | 1.04 | 1,935 | 91,761 | 15% | 615,303 | 7,692 |
| **All** | | **3,471** | **0.69** | **1,057** | **51,014** | **88.6%** | 620,349 | 739 |

**The aim was a fifth at the mean and at the p99, with 90% of searches sending no candidate. All three were missed.** The groups took 770 bytes for each listing, 181 of them in rows.
A loaded version took 57.2 µs: 10.8 to apply, 28.0 to flush and 18.5 to merge. An edit took 22.0 µs to apply and 22.1 to flush, for 1,601 bytes of feeds.

The five dearest searches had a topic tag, and were driven by a word of 60 million postings, which sent up to 16 million candidates. The profile was flat: allocating took 9%,
verifying and copying lines 7%, liveness 7%, other copies 6%, finding features 5%, and counting codes 3%.

Both runs had 16 searches at a time, each after reading 16 MiB, so they may have been short of memory bandwidth. The other twelve groups were not run.

## With wide windows and lean segments

`714a5a40`, [since improved](tallies-and-guesses.md), takes 2,035 µs at the mean and 24,111 at the p99, in the 20 lean segments of [a machine that is nearly full](../storage/a-machine-that-is-nearly-full.md).
That is 0.40 and 0.36 of the baseline, so **the three aims are still missed.** The run cannot tell what lean segments, or more of them, cost by themselves.

Searches of all words without a facet, which are three in five, take 0.28 of the baseline. Facets are a tenth of the searches and 35% of the CPU, and topic tags a tenth and 27%.
A facet still tests each match for being alive, so [deaths by term and lists in the order of the category](wide-windows.md#not-built) are what should come next.

## Wrong guesses

- **That a checksum of the answers would compare two builds on one group.** It differed between runs of one build. Estimates of lengths collide, which changes the driver of a few searches,
  and so which of them the group sees. It is now printed only when all groups are measured.
- **That any range would do to learn the vocabulary from.** With the first 136,000 versions, features took 316 bytes a listing, and with the first 5 million, at a larger size, 228.
