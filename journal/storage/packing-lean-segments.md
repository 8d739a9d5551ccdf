# Packing lean segments

> **In short.** Split words take no marks, lean segments are packed by the bit, and lists cover fewer words that are rarer than their own. At 30 million listings that saved 8% of the bytes, and by arithmetic it saves 10% of a true-size segment.
> **The aim was a fifth, with searches no dearer, and neither is shown.** What is left is close to its entropy, or would be paid for by searches.

**The problem.** [Half an hour of the peak](../scale/the-peak-for-half-an-hour.md#what-limits-it) failed on memory. Groups took 16.3 GB after the load, and up to 19.5 with garbage and a merge, where the page cache had 18.1.

## The account

We took a lean segment of 26 million rows from [one group of 13 at 400 million](../search/measuring-at-true-size.md), and wrote it again with the new code. These are bytes for a listing, over all groups and without garbage.
Marks and features are decided before a merge, so that could not show them.

| | Before | After | How that is known |
| --- | --: | --: | --- |
| Records end at any bit: 96 bits became 92. With ranks and outliers. | 154.2 | 148.3 | That segment |
| Records lose the marks of 8 words | 148.3 | 135.7 | Arithmetic |
| Lists lose their planes | 18.4 | 7.9 | Arithmetic. At 2 million listings they went from 14.5 to 6.3. |
| A title's length lies in the spare bits of its category's code | 63.4 | 52.7 | That segment |
| An extreme takes 8 bytes, and not 11 or 12 | 14.6 | 10.3 | That segment |
| Titles' features, with narrower bands | 123.9 | 116.4 | The model below |
| Postings 80, dictionaries 24, skips and bounds 10, categories' features 7 | 121 | 121 | |
| Checksums | 33.0 | 29.6 | A sixteenth |
| **All** | **528** | **474** | Packing alone gave 506. |

- **Marks.** Every split word took one, which is 3 bytes a listing. But other words' lists have told of common words since they became covering. Only a search that a tag drives still gained, and it now probes for the word.
  The rule is a new proposal, `PlaceUnmarked`, since a coordinator's old log must replay to the same marks.
- **Records** of whole bytes also had a cliff: one more mark, or one more bit of a date, could cost 13 bytes a listing. A field's last bit is left to outliers only if that saves half of it, since each is two cache misses.
- **Bands** had a slack of 1.15 at either end, and were narrowed only by two classes at once. Gateways recall a length to within an eighth, so 1.07 will do.
- **The heap.** Live docs had a rank word and two mirrored words of flags for 32 seqs, beside the live bitmap, which says nearly the same. The flags are now a count that only the writer reads.
  That is 13 bytes for 28, or 0.19 GB for 400 million seqs. To find a posting's row now reads an array of a third of the size.

## All of it together

`search_cost DIR --listings 30000000 --seed 36 --searches 5000 --tight --bytes` ran on `561f1393` and on `3ab9cfc7`, side by side, once, on a host that took cores away.

| | Bytes a listing | Records | Titles' features | Segments | A search, µs | Its p99 | Sent no candidate | Candidates | Rows read |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Before | 594 | 168 | 142 | 6 | 832 | 6,252 | 89.7% | 192 | 408 |
| After | 548 | 147 | 145 | 8 | 900 | 6,564 | 89.7% | 239 | 525 |

The policy happened to leave two more segments. That costs a search time and rows, and features bytes, so the run cannot say how much of the 8% is the packing's. The further candidates are most likely the marks'.
**Nor does it bear out the gain of narrower bands.** At 2 million listings, with seven segments each, features fell by only 2%. A search took 7% longer there, but the gateway's part, which should not differ, took 11% longer.

On a cluster with 400 million listings, groups took 14.7 to 15.5 GB after the load, where they had taken 15.7 to 17.4. That build also made them more even.

## A wrong guess: that features are badly coded

A feature takes 12.3 bits, and we expected a third less from a code with two levels: each word once, with a count, and then its places by Elias and Fano. A model made 20 million titles, and coded one list in 41 both ways.
It gave 123.2 bytes for the present code, where the real segment has 123.9.

| Postings in the list | Features a listing | Now | Two levels | Now, with narrower bands |
| --- | --: | --: | --: | --: |
| 19 to 128 | 7.4 | 13.6 | 13.8 | 13.4 |
| Up to 1,024 | 20.8 | 36.6 | 36.0 | 35.4 |
| Up to 8,192 | 24.3 | 37.8 | 35.3 | 35.3 |
| More | 27.5 | 35.3 | 30.6 | 31.5 |
| All | 80.0 | 123.2 | 115.7 | 115.7 |

The places alone have an entropy of 78 bytes, and the words take 20. Two constants gained as much as a second code would, so that was not built.

## Not built

| | Would save | Why not |
| --- | --: | --- |
| Signatures for features, in lists of up to 1,024 | 28 B | Every match in such a list would take a probe. |
| Tags in three groups of their own | 19 B | The other ten would have nearly all of the searches. |
| A checksum of 16 bits | 15 B | One bad line in 65,536 would pass. |
| No features in lists of up to 128 | 11 B | Too many searches send candidates already. |
| Three guessed marks, and not six | 9 B | Only this benchmark's tags say which three. |
| Postings by Elias and Fano | 6 B | A block would take several times as long to decode. |
| No hashed slots for ids | 5 B | An `ids` query would bisect every segment. |

Each group fewer still saves 12 bytes. Eleven groups should now take little more disk each than thirteen did, and so could have machines with a fifth more memory.
