# Gathering the words of a scored search

> **In short.** In the first search, a scored search for any of many words fetched the short lists to the gateway, and probed the long ones.
>
> **Replaced.** That search was the one of `2cfd397`. Gathering is gone: see [driver-runs-the-pass.md](driver-runs-the-pass.md) and
> [stages-of-a-union.md](stages-of-a-union.md).

**The problem.** A scored search for any of 4 to 10 words took 29 steps, 12 of them one after another, and 50 words took
hundreds. Traces of the steps showed why. Each word, and the repeaters of each common word, had a pass of its own, which
visited the group of every longer word in turn. The bar was meant to thin those batches, but nearly every candidate
travelled to the last stop: with two or three words still to come, a rare word always has hope.

## The options

| Option | Verdict |
| --- | --- |
| Drive all of a group's words in one pass. | Not built. On paper it leaves about 18 steps, and saves nothing where each word has its own group. |
| One trip round the groups, which picks up short lists on its way. | Not built. Those picked up late need a second lap, so it is 8 rounds. |
| A signature of each document's words beside its postings. | Not built. Copying it costs a row for each posting, which is what travelling costs. |
| Start from a bar that an earlier search found. | Not built. These searches do not repeat. The bar is guessed from the gathered postings instead. |
| **Gather the short lists on the gateway**, probe the long ones side by side, and harvest only the best. | **Chosen** (`search/gateway/gather.rs`). |

The first round also measures every list, so such a search needs no round of its own for a split word. The long lists
that still have hope are gathered in windows of seqs, if there are two or more, and otherwise driven as before.

## Measured

`WORKLOAD=long-searches search_cost DIR 10000000 4 2000`, and likewise for `browsing`, and `peak` with 15,000. "Passes" is
the same program with this entry's changes switched off. The two ran side by side, once, on a machine so crowded that kinds
of search which are untouched differed by up to 14%, so trust the counts. *Rounds* are steps in sequence. The 50 words are 30
searches of `long-searches`, each filled up with the words of others.

| Passes → now | Steps | Rounds | Bytes | Mean µs | p99 µs |
| --- | --- | --- | --- | --- | --- |
| `long-searches` | 29.0 → 9.6 | 12.3 → 4.6 | 306,448 → 181,006 | 4,195 → 3,107 | 31,218 → 15,578 |
| 50 words | 840 → 172 | 332 → 53 | 13.0M → 5.5M | 318,405 → 99,135 | |
| `peak`: any word, scored | 8.5 → 6.6 | 6.2 → 4.7 | 103,424 → 72,618 | 1,754 → 1,669 | 18,928 → 12,507 |
| `peak`: any word, with a facet | 10.9 → 9.6 | 5.3 → 4.5 | 342,021 → 341,513 | 10,555 → 11,175 | 92,765 → 98,353 |
| `peak`: all | 2.3 → 2.3 | 2.1 → 2.1 | 16,151 → 15,652 | 436 → 474 | 3,894 → 4,121 |
| `browsing` | 1.4 → 1.5 | 1.4 → 1.4 | 16,630 → 16,689 | 1,216 → 1,159 | 10,992 → 10,794 |

**What it costs.** About a fifth of such a search's work moves from the groups to the gateway, which holds some 262,144
postings at a time for it. A list of up to 32,768 postings is sent even when a pass would have found it hopeless, so the
median of the peak's few-word searches rose from 637 to 772 µs, of which about half is the noise above.

How it got there, on `long-searches`. Each row is from one run of several settings side by side.

| | Steps | Mean µs |
| --- | --- | --- |
| Passes; then gathering lists of up to 16,000, all candidates probed | 29.4; 11.2 | 4,261; 4,219 |
| The same, with the long lists' passes side by side (5.0 rounds for 5.6; not kept) | 11.3 | 4,936, while profiled |
| Passes; probing only who may reach a guessed bar, with lists of up to 16,000; 32,000; 64,000; 128,000 | 29.5; 10.8; 9.8; 9.5; 9.7 | 4,028; 3,356; 3,432; 3,952; 4,162 |
| The same at 32,000, gathering no more than 8,000 repeaters of a word | 10.1 | 3,165 |
| 50 words in windows, the lists that stay being worth 100%; 60%; 40% of the bar | 164; 131; 153 | 166,889; 83,515; 89,156 |

Sums were first made by merging, as in "Gather the short lists of a scored any-word search in three rounds, and keep to the
driver that a group chose". That was 18% of the profile. An array of cells is 4%, and sorting its survivors 8%.

## Smaller changes

- **A pass forgot which rival its group had chosen.** From its second trip on it drove the gateway's first guess: in one
  trace 500,000 postings, where 13,594 would have done.
- **A filter is no longer the driver of optional words** merely for being shorter than all of them together. Its
  candidates are looked for in every word, and the words' own passes skip most of their postings.
- **A group says where to cut the rest of a long drive**, by its postings. The gateway used to halve the range of seqs,
  even when little was left. A search with a facet now fans out after its first trip.
- **A facet on the keyword that the search is filtered by** is just the count, in every part where no row has two. Browsing
  with a facet went from 1,491 to 1,379 µs.

## Wrong guesses

- **That fewer steps would mean less CPU.** The first version took 11 steps for 29, and just as long. The time was in probing
  each candidate in each long list, whoever arranged it. It fell only with the guess at the bar.
- **That the lists which cannot make a hit alone should all stay where they are.** They are then worth nearly the whole bar,
  so no gathered candidate can be ruled out before it is probed.
- **That two words would gain too.** The peak's scored any-word searches took 8.0 steps, against 7.5 with three as the fewest.

## How well the tests bite

A quarter of the property tests' searches are now for any of several words. Of twelve bugs planted in this code, ten failed them:
trusting the guessed bar, taking half of a split list for all of it, ignoring a required list, a constant left out of the
bound, a gap between windows or between cuts, a list counted as gathered after it overflowed a window, windows with
`search_after`, clipping a word whose repeaters were not gathered, and the facet's short cut on rows with several keywords.
Two did not: a repeater's extra worth left out, and gathering under a factor. They now fail a test of their own.

## Not done

- **A facet over common words is still a cliff**: 11 ms in the mean, and a seventh of the peak's time in `search_cost`. It
  costs 13 ns a posting where the values are beside the postings and 25 to 40 where they must be copied first, and a second
  long word still travels. Cached counts for each segment would need a log of deletes to correct them by, and serve only searches
  without a filter, about two in five. Bitmaps would give a union's size but not its buckets. Neither was built.
- **Deep pages** were not changed. One from 9,000 of every listing took 59 ms and 878 KB in this run.
- A scored search for *all* of its words, or for any of two, still takes a round to measure a split word.
