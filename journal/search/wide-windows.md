# Wide windows

> **In short.** A test now covers up to 512 blocks at once, and a ranking looks at its best candidates first. At 100 million listings the mean fell from 1,157 to 772 µs
> and the p99 from 12.7 to 6.7 ms. Part of that is the instrument's change of allocator, and part may be a difference between two machines.
> [A later run at 400 million](measuring-at-true-size.md#with-wide-windows-and-lean-segments) gave 2.0 and 24 ms, where the target is 1.0 and 13.3.

**The problem.** At 400 million listings a search took 3.47 ms at the mean and 51 at the p99. The prototype takes 0.44 and 5. It runs a tight loop over a whole list, where
[the pass](one-pass-over-windows.md) set up every test again for each superblock. It also has no deaths to follow and no memtables.

## What changed

| Change | Why |
| --- | --- |
| A window is up to 512 blocks, and its masks are sparse | A test is set up once for a window, and a later test visits only the blocks that an earlier one left |
| The reader of features keeps no state, and decodes only the runs that are wanted | Gathering the few postings that a test left became needless, and is gone |
| Lists are ranked best first, in growing shares, and the best codes of a window come first | The bar rises early, so the bounds reject more |
| Only the best candidates are tested for liveness | Most candidates lose anyway |
| Another group's list is fetched by stretches, up to 2 postings for a candidate (it was 0.75) | A topic tag sent millions of candidates where a part of its list would do |
| A union in a category is shared between its rarer words and the category | The category stands for the common words, whose lists are not read |
| A tag's handicap as a driver grows with the words of a union | Each of its candidates has to be asked about every word |
| The live bitmap holds 63 rows and a parity in a word, and the log of deaths is flat | Liveness was 12% of the profile, most of it cache misses. The bitmap takes half the memory |
| Live masks are remembered only for lists in demand, and the results of dear tests are remembered | Keeping masks for a list that is read once costs more than it saves |
| `search_cost` and `edit_cost` use the node's allocator | They measured another allocator than the product's. This is no gain for the product |

## Measured

`search_cost DIR --listings 100000000 --seed 36 --searches 8000 --edits 700000 --edit-rate 15000 --check 0`, on `peak.toml` with 500 categories. The machine ran nothing else.
Each commit ran once, without link-time optimization, and the second under a profiler. `66cba41f` has the first five rows of the table above (but not best codes first), and the last.
`5ec97b57` has them all, and the day's other changes. It ran later, on another machine of the same kind, with no profiler.

| µs of CPU | `2757c7b5` | `66cba41f` | `5ec97b57` |
| --- | --: | --: | --: |
| Mean | 1,157 | 1,019 | 772 |
| p50 | 524 | 488 | 379 |
| p99 | 12,685 | 9,818 | 6,698 |
| p99.9 | 55,600 | 56,000 | 33,600 |
| All words: sorted, scored, with a facet | 529, 762, 1,097 | 477, 689, 919 | 384, 553, 676 |
| One word: alone, with a facet | 1,249, 6,425 | 951, 5,288 | 771, 4,353 |
| Any word: sorted, scored, with a facet | 2,119, 5,209, 18,328 | 1,911, 5,114, 18,264 | 1,515, 2,222, 14,731 |
| No word: alone, with a facet | 774, 3,937 | 674, 3,735 | 536, 2,466 |
| Topic tags | 2,354 | 2,219 | 1,614 |
| Candidates moved, rows read (counts) | 1,501, 383 | 710, 537 | 544, 287 |

At 2 million listings with 12 categories, all the changes together took the candidates moved from 305 to 193 and the rows read from 20 to 11. Those are exact counts.
The mean CPU of two rounds went from 413 and 509 µs to 398 and 389, on a machine so crowded that 25% is noise.
With the default workload at 2 million, where the fixed cost decides, it was 325 µs before and 322 after.

One run at 400 million failed while loading: the instrument began all its merges at once, and the disk had no room for them. It now postpones such merges.

## A wrong guess

We took the setting up of each superblock for most of the gap. Wide windows gave an eighth at most. What was left at `66cba41f` is flat: sorted searches 29%, facets 26%, scored ones 23%, tags 21%.

## Not built

- **Clusters and deaths by term** (stages 5 and 6 of [the plan](search-plan.md)). Liveness is nearly half of a facet's cost, so deaths by term should come first.
- **Stored facet counts.** Counting codes is 4% of the profile, so they could save 2 or 3%. They were [built later](tallies-and-guesses.md).
- **A lower fixed cost.** It is spread over code that runs once in a search.
- **Saving the round for document frequencies.**
