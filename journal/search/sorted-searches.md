# Sorted searches, and what every pass pays

> **In short.** The aim was to halve both, and it was missed. At 400 million listings, a better first guess at the threshold and four smaller changes take
> about a fifth off a sorted search's mean, and half off its p99. At 10 million they take 8%, and a smaller cache for memtables 3% more. What is left has no part over a sixth.

**The problem.** Sorted searches are over half of all. At 400 million they took 620 µs each under a profiler, against a floor of 50 to 80, and masks, planes, tallies and impacts hardly touch them.
A profile by caller was flat. A fifth went on reading the rows of matches, and a sixth on finding which postings might beat the threshold. A page of 24 read 210 values from rows.

**How it was measured.** By `search_cost` with seed 8101, in thread CPU, with the two variants side by side on a core each of a Xeon that was three times overloaded. The figures are of sorted searches
without a topic tag, with their planning. Each is of one pair of runs, and the answers' hashes were equal in every pair. Two pairs with the same program on both cores agreed within 1%, but in a later one
the scored searches, which its change does not touch, differed by 7%. **So a gain under 4% is not certain.** The seed is the one that the work was tuned on.

## What was changed

| Change, at 400 million | Mean without, µs | With | By itself |
| --- | --: | --: | --- |
| A first guess from codes and bounds | 522 | 467 | −11%. Browsing −23%, any word −20%, one word −14%, all words −3%. Values from rows: 209 → 147 |
| Blocks are skimmed before they get masks, and their bounds are read once | 442 | 426 | −4% |
| The liveness of sparse matches is looked up by their seqs | 492 | 479 | −3% |
| A sort by bounds is cut into ranges at 16 million postings, and not at 4 | | | About −1%, and −15% at the p99. This is the pair that was 7% apart. |
| **These four** | **572** | **463** | **−19%.** The median 407 → 355, and the p99 6,048 → 2,973. All searches: 1,091 → 1,011 |
| After a guess by bounds, no small sample's codes are read, and no lists are warmed | 465 | 449 | −3% |

| At 10 million | Without | With | |
| --- | --: | --: | --- |
| All five | 257 | 236 | −8%. All searches: 329 → 313 |
| A memtable's cached columns as bit planes, with deletes in the order of their epochs | 263 | 254 | −3%. All searches: 349 → 339 |

Two more were not timed by themselves: a mask of one posting takes no loop, and codes that share two bytes are compared as they are stored.

At 2 million, the five changes moved the mean of all searches by 1% or less on `browsing`, `many-tags`, `descriptions` and `--shop`. The bit planes were on in both.

**What they cost.** No format changes, and edits and merges do no more, but that a merge hands its deletes over into lists that are now kept in order. A pass holds masks for up to 4,096 more matches.
A cached block of a memtable takes 48 to 1,072 bytes where it took 1,056, and somewhat longer to make. A sort of 4 to 16 million postings whose filter passes nearly nothing now scans them on one core, where it had up to four.

### The first guess

[The old guess](tallies-and-guesses.md) came from the hits so far. After a hundredth of a list that is the third best hit, which some 300 matches beat, and each of those cost ten cache lines.
`search/group/first_guess.rs` reads no value at all:

- The count to 1,000 tells how many matches there are, and so what share `q` of the postings has the best 36. A share `1 − exp(−128 q)` of the blocks has one of those, so the guess is that quantile of their bounds.
  For the longest lists the superblocks' bounds do as well.
- With under some 3,000 matches nearly every block has one. The counted matches then wait, unranked, and the guess is read off a histogram of their codes.

Bounds mislead if the condition and the order are related, as a category and its prices are. The next scan then assumes five times the share, and the third does without. A guess never decides an answer:
`tests/sorting.rs` has such columns and kills the best listings, and catches the two bugs that were planted in it.

### Bit planes

A test of a cached block read and verified all of its 17 lines. With a plane for each bit, a signature takes its two to six planes, and a comparison only the highest dozen.
The gain is small because most of a memtable's time is the first reading of its rows, which no cache spares.

## What did not work, or was not built

| | |
| --- | --- |
| Prefetching into the second level of cache | 7% slower on this Xeon, which settles what [was left open](misses-at-true-size.md). The change is `_MM_HINT_T1` in `segment/codec.rs`. |
| Decoding features' keys with BMI2, and four low parts to a load | Their share of a search for all words went from 12.5% to 11.9%. A decoder with vectors took its place. |
| The best postings of each list and column, with their values, as a cache | Reckoned. A first search would cost five scans, and most lists of the tail are not sorted the same way twice in a run. The first guess has most of its gain, and keeps nothing. |
| A strict best-first queue of superblocks, blocks and postings | Reckoned. It would read no fewer rows than a good guess, and needs a second path for candidates that wait for probes. |
| Counting to 1,000 without liveness, by the number of a list's dead | It needs more matches than the whole list has dead, which several words never have. |
| A byte of code for each row of a memtable | Reckoned at 2.5% of a sorted search. |

**A wrong guess** was that the dictionary and the opening of lists were much of a small search. They are 4 to 5% of a pass.

## What stands in the way

- **Cold code.** At 10 million, a search that scans one posting takes 101 µs after the caches have been flushed, and 46 without. For the mean sorted search the difference is 87 of 291 µs, and planning takes 67 against 32.
  No function of the planning has over 4% of it. These are builds without a profile, whose code is in small pages, so a node pays less.
- **Scattered lines.** In a search for all words at 400 million, before the sparse look-up, liveness was 17% of the pass, features 12%, ranking the counted matches 13%, and filters 12%. A sparse match takes about eight lines
  to tell that it is alive, five of them its block, and the count needs a thousand. Only a format that finds one posting without its block would change that.
- **Short lists in lean runs** have no codes, so a word of 4,000 postings reads 4,000 rows, in 750 µs.
- **A union** finds a whole page and counts to the limit in each of its passes.
