# Common words set more bits of a signature

> **In short.** A signature is a small Bloom filter of a title's words, kept beside each posting. Common words set 5 of its bits and others 2, which
> halves the false candidates for no more bytes.

**The problem.** At 100 million listings, 63% of the CPU of a search for two or more common words went into its candidates: decoding
a block for each, probing for it, and dropping it again. Nearly nine in ten were false. A search with fewer than 1,000 matches in a list of
220,000 postings moved 7,400 candidates. [signatures.md](signatures.md) had concluded that most candidates are true matches. That holds at 10 million,
where lists are short, and it was wrong here.

Making each candidate cheaper gave little ([ranking-a-long-list.md](ranking-a-long-list.md)), so there had to be fewer.

## The options

Building one design takes a new format and a load, so we counted them all first. Commit `f363a6f` has the program
(`signature_designs 4000000 400000000 8000`). It evaluates the peak's searches for all of their words on 4 million listings, scales that up, and stops
each search at its count of 1,000. These are the mean candidates for counting, over all searches:

| Signature | At 400 million | Those of facets | At 10 million | What it takes |
| --- | --: | --: | --: | --- |
| 62 bits, 3 for each word, as before | 2,300 | 2,535 | 250 | |
| 126 bits, 6 for each word | 528 | 1,335 | 85 | About 70 B more for each listing |
| Ranked: only the words at least as common as the posting's, 4 bits each | 628 | 1,276 | 82 | A table of 30,000 words; a signature for each posting in every feed |
| The same, and 1 bit for the rarer words | 872 | 1,447 | 103 | The same |
| Ranked, in 30 bits | 2,476 | 1,750 | 194 | The same, and it saves 45 B |
| Weighted: 1 to 5 bits, by the word's frequency | 1,098 | 1,594 | 126 | A table of 30,000 words |
| 5 bits for words in one listing of 2,048, and 1 for others | 1,093 | 1,578 | 126 | A set of about 2,000 words |
| **5 bits for words in one listing of 1,024, and 2 for others** | **1,270** | **1,707** | **142** | **A set of about 1,000 words** |
| No false positives at all | 249 | 1,157 | 60 | |

**We chose the set, with 2 bits and 5.** It halves the false positives for no bytes.

- **Wider signatures are the sharpest,** but memory is what 400 million listings run out of first.
- **Ranking would halve the candidates again, and costs much more.** A group's row has one signature for all of its postings, so ranking needs another
  for each posting in the feeds and memtables, and edits were over their budget already. The planner would have to know the table, since a driver that it takes
  for commoner than the other word rules nothing out. And a union tests rare words from common drivers, which ranking leaves out.
  The earlier experiment gave each row the signature of its rarest word in the group, which is why it had found only 5%.
- **One bit for rare words looks better, but depends on the set being right.** A catalogue that is loaded category by category shows its words late.
  With one bit, about four in ten postings pass for such a word. With two it is two in ten, and it was one in eight before.

## Why it cannot give a wrong answer

A word's bits are one sequence, and its weight is how many of them it sets. So a search may test any number up to what was set. The index records
the seq from which each word has been common, as it does for placements, and a search goes by the fewest bits in the superblock's range of seqs. A
word that leaves the set is tested for 2 bits everywhere, so no history is kept. The set travels with every epoch that writes to its index, and takes up to 2 KB: sampling noise fills it to its limit of 1,536 words.

The gateway that looks for hot terms proposes it from the same samples, once an index has 50,000 versions. It changes the set only for a
newcomer that is four times as common as it need be.

## What it gave

`search_cost DIR 16000000 6 8000`, on the same listings with and without the set, both on one core at once. The answers were the same.

| | Candidates moved: mean, p99 | Bytes | CPU, µs |
| --- | --- | --- | --- |
| All words, sorted | 782, 9,662 → 527, 4,965 | 2,276 → 1,775 | 313 → 291 |
| All words, with a facet | 1,061, 17,520 → 717, 8,026 | 3,027 → 2,417 | 350 → 330 |
| No word, which no signature affects | 58 → 58 | 527 → 526 | 361 → 348 |
| All | 1,023, 11,380 → 830, 7,414 | 2,799 → 2,430 | 438 → 416 |

At this size that is about 3% of the CPU, after correcting by the third row. Candidates are a larger share of a search at 400 million, and we
reckon a tenth there. That was not measured apart from the other changes.
