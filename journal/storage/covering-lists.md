# The layout of covering lists

> **In short.** Format 4 adds three optional parts to format 3's lists: exact values, bounds for superblocks, and an inverted index of the other words.
> Lists stay in the order of seqs. With the new pass, 91% of searches at a million listings send no candidate, against 52%.
> **Upkeep missed its aim:** flushes take about twice as long as before, and merges 1.4 times.

**The problem.** At 400 million listings a search took 5 ms, since signatures only prove absences, and codes only bound values. Two searches in three sent
candidates to other groups, and each hit read its row. A prototype in which a list answers alone took 0.44 ms. It had a layout of its own, with every list
ordered by category, and held a whole list in memory to merge it.

## What was chosen

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| A new layout? | Optional parts, named by flags in the dictionary | A second kind of list | A list may have signatures and features at once. So the formats merge freely, a memtable may span the upgrade, and there is one reader. The footer says how many flags there are, which leaves room for positions. |
| Exact values | The old quantized byte, and a remainder | The prototype's top 16 bits and low bits | Top bits tell little of prices or of floats. Scans and facets read the same bytes as before. |
| Short remainders | 63 of a column's 255 codes cut its range evenly | Quantiles alone | The top quantile of prices spans nearly the whole range, so a remainder would need all 17 bits. It now needs 11. |
| Under 256 postings | Whole values, with no codes or planes | One layout for all | Codes are padded to blocks of 128. |
| `_seq_no` | A bit or two, and the row for those that have one, while few versions are reissued | Always whole | It would take 4 bytes a posting, or 58 a listing, as soon as one version in a segment had been reissued. |
| Features | Inverted for each 65,536 postings | For the whole list, or for each superblock | A merge holds two chunks at most. A search makes a sixteenth of the lookups that superblocks would take. |
| Repeats | A feature for each frequency up to 32, and beyond that the posting is unknown | The bits of the frequency | "At least so many times" is then one lookup. |
| Categories | A category's list has the commoner words too | Clusters | The shorter list drives, whichever it is. |

Those were decided by arithmetic, and the others were not built. **Clusters were not built either.** Probes, pins, ties, cursors and deaths all rest on the order of seqs. In the prototype,
at 40 million, they gave 15% at the mean and a factor of two at the p99, so they are what to try next for facets.

## The bytes of features

A model took one word in 29 from a segment of 3 million titles, and added up each code's bits. These are bytes for a listing, without skips or dead postings.

| A list covers | Words are numbered | Features | One width for 8 gaps | Rice, for 8 | Golomb, for 16 |
| --- | --- | --: | --: | --: | --: |
| Commoner words | By rank | 76 | 118 | 110 | 108 |
| | By rank in the first 10,000 titles, then at first sight | 76 | 123 | 115 | 113 |
| | At first sight | 76 | 133 | 125 | 120 |
| Also words 2.5 times rarer | As in the second row | 88 | 145 | 136 | 133 |
| And all words under 1 in 10,000 alike | | 96 | 169 | 159 | 155 |

The first real run showed 316 bytes, and **we took the code for the cause. It was coverage:** commonness was judged by too small a sample, so most lists covered nearly everything.

All three codes were then built. The runs below are of `search_cost --listings 600000 --groups 4 --edits 600000 --edit-rate 6000`, with 24% garbage.
The machine was overloaded, so each pair ran side by side on the same cores, and only figures within a row compare. Pairs differ by about 3% by chance.

| Change | Bytes of titles' features | Flush and merge, µs an edit | |
| --- | --- | --- | --- |
| One width → adaptive Golomb | 314 → 295 | 22.4 → 24.1 | Lost. A large table merges each version ten times or more. Its code is in [a patch](golomb-features.patch). |
| One width → Rice | 314 → 298 | 32.0 → 32.0 | Kept |

Both also had records that end at any bit, which saved about 11 more of the lists' 930 bytes.

With narrower coverage, 4 million listings in 4 groups and 11% garbage, the lists took 595 bytes a listing and the rows 70. Features were 182 of those, records 127, codes 57 and marks 11.

## Upkeep

A profile of merges was flat: fetching rows for bounds and codes took 16%, sorting features 10%, rewriting rows 8%, and packing, unpacking and moving features 13%. That was with 3 groups, and rows take more with 13.

| Change | Gain by itself | Method |
| --- | --- | --- |
| Rows are rewritten a run at a time, and not a value at a time | Writing rows took about a third of the samples | Profiles of a million listings in 13 groups |
| A block's rows are fetched once for bounds and values, and neighbours share a verified line | Fetching rows took 15% less | The same |
| Flushes sort features by radix | Nothing that could be told from noise | The same |
| Those three together | Flush 27.8 → 25.4 µs a version, merge 9.2 → 8.5 | Side by side |
| Ranks are looked up in memory, and a short list's rows are prefetched | 29.0 → 27.7 µs an edit | As in the table above |

| µs an edit, side by side, at 600,000 listings in 4 groups | Apply | Flush | Merge | All |
| --- | --: | --: | --: | --: |
| Format 3 | 16.4 | 8.1 | 7.6 | 32.2 |
| Format 4, with companions | 16.9 | 18.7 | 10.8 | 46.4 |

In a quieter minute format 3 took 24.8, which makes format 4 about 36, where the aim was 30. Of the flush's extra time, about a third goes to numbering
words, and most of the rest to gathering, sorting and packing features.

**The roofline.** A merge reads and writes about 800 bytes for a version, with two checksums each way, which is under 1 µs. It takes 5 to 7 here. Most of that is for the
50 postings' rows, which are fetched again since blocks shift whenever a posting dies. Not tried: carrying values along as features are, which would spare 14 of those 50 but
has to code them anew; and leaving the youngest segments uninverted, as memtables are.

## Not measured apart

The bounds of superblocks, the density at which a feature gets a plane, and the size of a chunk matter only for lists far longer than these runs had.
