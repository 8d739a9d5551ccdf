# Impacts and champions

> **In short.** A search scored by one word costs half as much at 400 million, and its p99 a third. Each superblock keeps its 28 best
> postings, which beat keeping a bound for each block. What is left is mostly a pass's fixed cost, and working those out for the first time.

**The problem.** Such searches were 5% of all and 8% of the CPU, and scanned nearly all of their lists. A superblock's highest frequency and its
shortest text are of different postings, so its bound was reached by none of them, and ruled out next to nothing.

## Two designs

Both are caches that searches fill, a superblock at a time. So they need no format, serve the segments that users have, and cost edits and merges nothing.

- **Impacts of blocks,** as in Lucene: the shortest length for each frequency, in 8 bytes for each block and superblock. [The patch](impacts-of-blocks.patch) applies to `313aa259`.
- **Champions:** that impact for each superblock, with the 28 postings that repeat the word most for their lengths, and the impact of all others.
  Where the others cannot reach the threshold, the champions are all that is looked at. Otherwise the superblock is ranked as before.

`search_cost --class "one word"` on a group of 400 million, with seed 8101. The three builds ran at once on two cores of a crowded machine, and all answers were equal.
Times are µs of thread CPU, and include working the impacts out.

| | Before | Blocks | **Champions** |
| --- | --: | --: | --: |
| Mean of the 508 scored searches without a topic tag | 1,967 | 1,453 | **1,029** |
| Their median | 740 | 760 | 611 |
| Their p99 | 20,551 | 15,224 | 6,558 |
| Postings scanned, thousands | 2,627 | 195 | 113 |
| Mean of the 385 without any tag | 1,526 | 1,107 | 797 |
| The sorted searches beside them, as a control | 686 | 729 | 685 |
| Bytes for 4,096 postings | 0 | 264 | 136 |

The last build also has the planes of copied filters, which only the row without tags is free of.

**Why blocks lost.** A block that passes still has to be asked who repeats the word, how often, and in how long a text. With a filter that one posting in twenty
passes, the commonest word had 20,000 such blocks, at about 700 ns each. A champion is known without reading the list. And to work impacts out for blocks
takes every posting's length, whereas champions take only those of the repeats.

**What it costs.** At most 15 MB for a group of 440 million postings, if every long list were searched. It comes out of the allowance for copies of columns,
and a list that finds no room goes without. Nothing is evicted: a run takes its impacts with it. A sweep therefore starts them anew, and the first search
of a list reads the length of each repeat. In this run most words came once or twice, and that was a sixth of what the searches of all but the 20 commonest took.

The commonest words' lists are also cut into fewer ranges, since each range has to find a threshold of its own. That was not measured apart.

## A wrong answer on the way

The first build of blocks answered 64 of 2,312 searches wrongly at 400 million, and passed every test. In a lean segment the code of a length shares two bytes with
that of the category, and it read those as single bytes. The searches' tests made lean segments only in replicas whose allowance is one byte, so those never had impacts.
`crates/store/tests/store/impacts.rs` now holds the impacts of both styles against what was written, and the searches' tests
[catch the same bug](a-review-of-the-fast-paths.md).

## Left

- Lists without codes, such as those of descriptions, have no champions. Working those out would take a row for each repeat.
- With several scored words, the others' frequencies are unknown, so the driver's champions decide nothing. See [several-scored-words.md](several-scored-words.md).
- A pass still climbs to its threshold from its newest postings. The impacts of a warm list could give it a first guess, for perhaps a seventh of its time.
