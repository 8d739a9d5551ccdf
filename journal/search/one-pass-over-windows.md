# One pass over windows

> **In short.** Every test of a superblock gives the postings that are certain to pass and those that possibly do, so one pass reads old lists, covering lists and
> memtables. Scores are bounded by classes of frequencies, and a candidate is only a place in its list until more is needed. No message changed.
> A step's fixed cost did not fall, and a score of several words still takes a round for its weights.

**Since changed.** [Wide windows](wide-windows.md) replaced the scan by superblocks and the gathering, and lists are now fetched by stretches.

**The problem.** At 400 million listings, `b2e1ba4` took 5,040 µs for a search, and two searches in three sent candidates to another group. Covering lists
hold what those were sent for. But the pass could not have used it: a signature never proved a presence, every candidate had its seq decoded and its row found at once,
a score's bounds knew only "no repeat, one, or many", and each part was ranked by itself.

**How it was measured.** `search_cost --listings 8000000`, one group of 13, on `peak.toml` with 30 categories in place of 2,000, which makes the lists of topic words, tags and categories
those of a far larger collection. Its memtables held up to 627,000 edits, so they weigh far more than at 400 million. The machine was overloaded, and four runs of the same build
gave means from 645 to 869 µs. Divided by the CPU of an edit in the same run, which no option here touches, they gave 19.8 to 20.3. The table has that ratio.
Classes that an option cannot touch still moved by up to 8%, so **smaller differences are noise.** Each option ran once. None was measured by itself at 400 million.

## Each idea, turned off by itself

| Without | All searches | Where it should show, with and without |
| --- | --: | --- |
| Nothing | 20.1 | |
| Splitting a superblock into classes of frequencies | 23.1 | Scored unions 67 and 136; all words, scored, 17.4 and 21.5 |
| Letting a category drive as soon as it is the shortest list | 21.6 | Within the noise. Rows read: 28 and 46 |
| Counting in segments first, and in memtables last | 21.5 | Within the noise |
| Gathering the few postings that a test leaves (up to 16; with 48 it was 20.0) | 21.4 | Within the noise |
| A greater handicap for a tag that would drive a search with filters | 21.1 | Topic tags 35.7 and 35.2, but rows read: 28 and 123 |
| Fetching a list that is shorter than its candidates | 21.0 | Topic tags 35.7 and 36.4 |
| Testing the rarest word first | 21.0 | Within the noise |
| Testing a memtable's signatures and filters before its texts | 20.7 | All words, sorted, 12.0 and 13.1 |

Only the classes are a proven gain in CPU. The others are a few lines each, and were kept for what they should do where lists are longer or rows are not in memory.
Two ideas had no switch, and have only tests: taking the superblocks of all parts best first, and finding seqs, deaths and rows last.

## Classes of frequencies

For each word, the list gives the postings that have it once, twice and so on. The pass reads the heaviest word first, keeps only those who have enough of it, and splits what is
left a word at a time. A class is held against the threshold by the very code that scores, so there is no allowance for rounding. A signature gives the same masks, as "possible".
This replaced three kinds of bound with sums of their own, and two caches of them.

| Not built | Why |
| --- | --- |
| A bit-sliced sum of rounded gains | It bounds only sums, and not `dis_max` or a phrase. |
| An array of partial scores | It costs for every posting of a common optional word, and masks cost the same however full they are. |
| A fixed budget of classes | The first classes would spend it, and leave the bulk unbounded. A class instead needs ever more postings to be split. |

## Fetching a list

A covering list has no signatures, so a *rarer* word under `must_not` or `should` leaves every posting open, where `b2e1ba4` left a tenth. Such a list is shorter than the
driver's, so the pass fetches it, by the request that [copies filters](copying-filters.md). In the test, a common word with a rare optional one moved 19,935 candidates before that was fetched too.

**It was meant for topic tags, and does little for them.** At first a list was fetched if it had up to four postings for each candidate. That took the candidates of searches with a topic tag from 5,554 to 3,245,
together with the handicap, but their CPU rose from 1,286 µs to 1,376 while that of all searches fell, and one facet went from 4 ms to 12. Both ways decode the same blocks of the driver and join the same seqs, and only the smaller
side's journey is saved. So a list is now fetched only at three postings for four candidates. The prototype's gain presumably came from its clusters, which put a tag's postings side by side.

## What needed no change

A union was already counted by its commonest word and scored by its rarest: by `Overlap::Excluded` with the longest list first, and by `Overlap::Merged`. Either way a pass
asks only about commoner words, which its list covers. Only a scored union with a facet runs both, as two searches, and that is one search in 500.
To join them would have taken a new field in `Pass`. Without one, gateways and groups of versions 7 and 8 send each other the same messages.

## What was missed

- **The fixed cost.** At 100,000 listings in 4 groups, side by side, a search took 180 µs before covering lists and 178 after, of which the gateway had 35 and 38. Its steps fell from 1.5 to 1.2, and the rows that it read from 194 to 13.
  The profile is flat: allocating is 10%, copying 5%, and no other function has more than 4.2%. Operations on masks were made to work in place where they are commonest, which did not show.
- **The round for weights.** A score of several words needs each one's exact document frequency. The pass asks for them once it has a page of matches, and not at all if it finds none.
  The gateway could ask beside the pass, if that took intervals for weights and returned every hit that might win. That would save two messages in a row and no CPU, since the steps are the same and the reply is larger. It was not built.
- **A common word with a topic tag** still probes for tens of thousands of candidates, or else has the tag drive and reads rows.
