# Prefixes, patterns and typos

> **In short.** A wide prefix or pattern is one list in each group, which finds the terms and merges their postings itself. Words are sifted by a bitmap of their letters, and not by an automaton.
> The rare words of a typo are scored whole, and take one pass for each group. Most typos now take [word lists and sweeps](word-lists-and-sweeps.md) instead.

**The problem** had four parts. A keyword's prefix read every row. The gateway listed every term of a pattern, each step looked each up again, and `*en*` was refused for its 16,384 terms.
Every group walked every dictionary for a typo. And each of a typo's 50 words was a pass that carried all the others.

## Patterns as lists

One step to each group *surveys* a range or a pattern. Up to 64 terms are named as before, since a driver's postings may tell of them. Beyond that, the pass carries the pattern, and the group merges all lists of under 8,192
postings in a part into one. A segment never changes, so that is cached for the search's other steps. The survey has a budget, since it cannot pause. I first gave patterns none, and a test of the length of steps caught that.

Prefix terms, as in OpenSearch's `index_prefixes`, would be cheaper still for one or two letters. They cost up to 25 postings a title, and edge n-grams already give them to whoever asks.

## Finding the words

| Option | Verdict |
| --- | --- |
| One FST on each gateway | A prototype had taken 4.5 ms for a query's typos over 220,000 words. It needs a feed of new words, a rule for pinned epochs and a round for whatever it is behind. Not built |
| An FST for each segment | Twenty walks of a twentieth each cost several times one walk of all, and so it still grows with the groups. Not built |
| **A bitmap of each word's letters, and its length** | Four bytes a word, scanned with no branch. The total does not depend on the number of groups, and it serves `*en*` too, which no automaton can skip for |

The scan is linear, so a segment with over 262,144 words in a field is still walked with the automaton. **At 400 million the large segments therefore gain nothing from it.**

## Scoring them

| Option | Verdict |
| --- | --- |
| One list for each group and word, whose probe returns a score | A float's partial sums depend on where the terms are, so a page could change in its last bit. Not built |
| The same, returning the frequencies packed in a number | Overflows when a text has four of the words, and every candidate is still probed for in 36 lists. Not built |
| **Score the rare words whole, and deal their documents out** | Exact, and the search for the common words carries none of the rare ones |

It applies to any first page by score with at least eight words of under 1,024 postings. With `search_after` each word is still a pass.
I took every score to rise with each word's. One that a script makes need not, and the check of promises found wrong hits for that.

## What it gained

CPU for a request in ms, on 100,000 products in 4 groups, on a crowded machine. The three changes landed together, and the last column says which a kind uses.

| Kind | Before | After | OpenSearch | Uses |
| --- | --: | --: | --: | --- |
| A prefix of a SKU | 35 | 0.5 | 1.2 | The survey |
| First keystrokes | 17 | 3.1 | 3.7 | Merged lists |
| A prefix in three fields | 29 | 4.9 | 3.3 | Merged lists |
| `*en*` | 44 | 3.2 | 6.5 | Letters, merged lists |
| "Did you mean" | 3.9 | 1.0 | 1.2 | Letters alone |
| A fuzzy title | 16 | 2.7 | 5.2 | Letters, rare words |
| A fuzzy `multi_match` | 100 | 15 | 12 | Letters, rare words |

The pass's inner loops changed between the two runs as well.
