# Searches with a topic tag

> **In short.** The aim was a third of their cost, and **it was missed.** At 400 million they went from 3.8 to 2.7 ms in the mean, and from 47 to 27 ms at p99.
> That includes what the other changes of the same hours gave them. Three changes were kept: lists that travel as they are stored, tags that drive beside very common words, and probes before rows.
> None changes what is stored, keeps anything in memory, or costs an edit or a merge anything. Round trips are as before, and such a search sends 23% more bytes.

A *topic tag* is a keyword that is too rare for a mark or a [copy](copying-filters.md). At 400 million it has 25 thousand to 7 million postings. One search in ten has one, and they took a quarter of the CPU.

Figures are of `search_cost --listings 400000000 --seed 8101 --class tagged`, about 850 searches in one group of 13, with lean lists. Every variant's answers had the hashes of 0.10's.
The machine was overloaded threefold, so times are thread CPU, and each pair ran side by side, once. **Runs differ by a tenth,** so rows and postings are given where they tell more.
The allocator kept its freed pages, as a node's does (`MIMALLOC_PURGE_DELAY=-1`). `search_cost` does not set that, and then spends 7% of these searches on zeroing pages.

## Where the time went

| The longest driver | % of these searches | µs of their mean | Each, ms | Mostly |
| --- | --: | --: | --: | --- |
| A word of under 100 thousand postings | 46 | 392 | 0.9 | Fixed costs, and one or two rounds of probes |
| Up to a million | 41 | 1,062 | 2.6 | Probes, at about 20 ns a candidate |
| Up to 8 million | 8 | 510 | 6.3 | Fetching and joining the tag |
| **Longer** | **2.2** | **1,903** | 45 to 240 | Scanning all of it, or ranking in each of its ranges |
| The tag | 3.1 | 269 | 8.7 | Rows, and probes that each decode a block |

The dearest 20 searches took 44%. A word that has nothing to do with the tag matches it once in 400 postings. So a count to 1,000 joins both lists whole, and each hit of the page takes 800 nominees.

## What was kept

### 1. A fetched list travels as its blocks are stored

It used to be decoded, packed, unpacked, copied and sorted, at eight bytes a posting. Its group now copies its blocks, with their checksums verified (`segment/excerpt.rs`), and the pass decodes each straight into the join.
A list of the pass's own group is joined likewise. Since that is cheaper, a list is fetched at up to four postings a candidate, where it was two, and four times as many fit in the same memory.

| Alone | Mean, µs | p99, ms | Candidates moved | Bytes |
| --- | --: | --: | --: | --: |
| Before | 4,117 | 48 | 9,013 | 73,000 |
| After | 3,590 | 42 | 6,649 | 91,000 |
| Both, one after the other, if the allocator gives pages back | 4,135 and 3,363 | 45 and 41 | | |

`search_cost` has no network, so it does not show what the further bytes cost. At 2 million, `many-tags`, `descriptions`, `browsing` and `shop` changed by −6, +2, +2 and 0%, with the same answers.

Three ways to join two decoded blocks were tried. The figures above are of the first, and these runs were not side by side.

| | Both blocks full, in a loop of its own, ns | All joins of a run, ms |
| --- | --: | --: |
| One side sets bits in a bitmap, and the other tests them | 257 | 209 |
| A search in SIMD for each posting ([patch](topic-tags-simd-finder.patch)); the plain search takes 645 | 285 | 229 |
| **One side writes a stamp into a table of bytes, and what the other finds there is searched for** | | **172** |

The search in SIMD is twice as quick by itself, and gained probes nothing: 125 ms against 128. They wait for memory.

**A mistake that a test caught.** A block's gaps count from the posting before it, so the first block of an excerpt seemed to begin within the excerpt before, if another replica had made that.
The check of their order refused it. The first block is now always packed anew.

### 2. The tag drives beside a far commoner word

With the tag always driving, the mean was 41 ms, and a perfect choice for each search would have saved a tenth. But those passes were cut into up to eight ranges, **and each range read as many rows for its page as the whole list needs.**
Uncut, a tag of 3 million finds its page beside a word of 45 million in 20 thousand rows.

So a sorted pass of a tag now has longer ranges, and the planner caps a tag's cost. Beside one word or union, sorted by a number, it drives once that has over about 6 million postings and five times its own. Otherwise the ratio is 49.

| Search | By the word, ms | By the tag |
| --- | --: | --: |
| A word of 45 million, a tag of 3.5, by rank | 44 | 13 |
| A tag of 1.5 million, and a range of prices | 86 | 20 |
| Any of five words with 58 million, a tag of 0.4, a facet | 310 | 137 |
| A word of 45 million, a tag of 0.5, scored | 144 | 98, and 45 with the next change |

Added up over the searches that changed, with their passes timed in whichever group, it took about 300 µs off the mean of 3,100. Two wrong guesses were taken back:

- **That any sort would do.** For the cheapest from some price on, extremes rule nothing out, and one search read 1.3 million rows.
- **That it would do for several required words.** Too few postings have both, and one search took 132 ms.

A longer range is also a longer wait, if few of the tag's postings pass a filter. So with a filter on a column a range has half a million postings, which take about 30 ms at worst (*reckoned*).

### 3. Probes before rows

A tag's list has no codes, so a filter on the price read a row for each posting before any was probed for. With one or two required words, the counting scan now probes first.

| | Rows | Candidates | ms |
| --- | --: | --: | --: |
| One word of 62 million | 621,000 to 173,000 | 494,000 to 539,000 | 92 to 39 |
| One of 45 million | 512,000 to 87,000 | 139,000 to 324,000 | 78 to 45 |
| Two words | 234,000 to 1,400 | 129,000 to 465,000 | 41 to 27 |
| Two rarer words | 93,000 to 1,000 | 49,000 to 155,000 | 22 to 21 |

That is about 130 µs of the mean. For unions it gained nothing, and one took three more rounds, so they are left as they were.

## What lost

| | |
| --- | --- |
| Nominees without their rows ([patch](topic-tags-nominees-without-rows.patch)) | The bounds of blocks give a key, and all postings whose codes reach it are probed for unread. The 57 searches that it changed took 112 ms where they took 92, and read as many rows. |
| The tag leads, through the word's map ([patch](topic-tags-lead-by-map.patch)) | It would spare three blocks in four of a word of 45 million (*reckoned*). It never applied: in lean lists only one seq in 16 makes a map, and each piece of a split word has fewer. |
| Keeping fetched lists; not built | Fetching is now under a tenth of most classes' time. The gigabyte for filters would hold some 700 of 60,000 tags, for about 15% of the searches (*reckoned*). |
| Hashed bits of keywords beside each posting; not built | A listing has about 33 tags. Eight bytes a posting would still let 40% through, and cost 100 bytes a listing (*reckoned*). |

## What stands in the way

- **Nearly half of these searches take 0.8 ms,** which is 370 µs of the mean, and a third of 3.8 ms is 1,270. They are fixed costs, and a round or two of probes in which each candidate decodes a block.
- **Two unrelated lists of a million must be joined whole,** at about 8 ns a pair on this machine. Drivers of 100 thousand to 8 million postings make 1,170 µs of the mean.
- **The longest words still make 650,** and tags that drive 520, at 60 to 110 ns a row.

The profile is flat: rows 5%, checksums 5%, probes 5%, joins 7%. Much more would take a list that knows its postings' tags, or a tag's list with codes, and memory has no room for either.
