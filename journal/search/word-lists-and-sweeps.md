# Word lists and sweeps

> **In short.** Each replica keeps a trie of a field's words in memory, and one step for each group runs all of a typo's spellings. At 3 million listings a typo takes about a third of the CPU that it did, and default options a fifth.
> Typos over descriptions take the tenth that was wanted, now that a rare filter may lead. Their cost still grows with the index.

**The problem.** A typo cost forty plain searches at 400 million. Every group walked the dictionary of each of its twenty parts, and then each of up to 50 spellings was a pass that carried all the others, and probed for them.
[How it works now](../../docs/internals/searching.md#typos).

## Finding the words

- **A dictionary on the gateway** would save a round. But the choice of the 50 words depends on which are alive at the search's epoch, which only the groups know, and the same round brings the frequencies. Not built.
- **A stored list** would have to follow flushes, merges, copies and mending. One that is derived in memory has no format, and may hold too many words, since the counts tell the dead apart. Its price is a walk of the dictionaries for the first seconds, and under older pins.
- **An FST** shares suffixes too, but is slow to make and cannot grow. New words form small tries, which are merged as they grow.
- One edit is walked first, and two only until there are enough words. Each group is asked for little more than its share, and again if it may have more.

## Running them

Several drivers inside the existing pass would have touched every shortcut, so a sweep is a step of its own, which shares the pass's filters, collectors and scorer. The spellings of a word collapse into one list with a sum, so the query is small and is prepared once.

A posting's features tell of commoner words, but pairs of rare words are often not covered, and probing for those was most of the calls. So the rare words' postings come back with the words, and the gateway joins them.
Descriptions and several fields have no features for each other, so there all words are joined:

| The join, for `typo_in_fields` at 1 million | CPU, ms |
|---|---|
| None: a pass for each spelling | 122 |
| All postings fetched and sorted. Page faults took 31%, and the sort 29% | 31 |
| Hashed a window at a time, and long lists fetched only for the documents of the shortest word | 20 to 26 |
| The same, and a rare keyword of a filter may lead | 12.5 to 13, and 13.3 with edits |

## Figures

One node with 13 groups and three threads, on a crowded machine, so CPU times vary by a third between runs. `referee --workload W kinds --kinds K --pids PID` gives them.

| Kind | CPU before, ms | CPU now, ms | × a plain search | Calls before | Calls now | Trips |
|---|---|---|---|---|---|---|
| `typo`, `shop.toml` at 3 million | 12.6 | 2.5 to 5.4 | 3.1 to 5.6, mostly 4.2 | 89 | 20.5 | 2.9 |
| The same, with 1,000 edits a second | | 4.9 | 4.4 | | 20.6 | 2.9 |
| `default_typo` | 46 | 7 to 11 | 7 to 11, and once 17 | 169 | 24 to 27 | 3.0 |
| The same, with edits | | 10.5 | 9.4 | | 24.4 | 3.05 |
| `typo_in_fields`, `descriptions.toml` at 1 million | 122 | 20 to 26 | | 431 | 45 | 4.7 |

Runs in which the machine was short of memory, or of cores for all but a few searches, took up to twice as long again.

## Checks

`crates/search/src/tests/typos.rs` compares sweeps with the naive evaluator and with version 9's passes, under edits, pins and splits. `testing/sim/tests/typos.rs` adds faults, regrouping and an upgrade.
Of seven planted bugs, one was not caught at first: a group that has more than its share of the nearest words was never asked again, since hashing makes that so rare. A test now puts the words in one group.

A lone client's first typos in three texts got a 429 after every start, until the word lists were made: all of a search's walks reached the node at once. They now take turns.

Two bugs came from features that landed beside this one, and neither side's tests had the other: a `knn` whose filter had a typo was swept, and facets changed a contract that the sweep relied on.

## What is left

- Nothing here has been measured at true size, nor with `natural.toml`. [At 10 million listings](../../results/kinds-of-search.md) a typo misses its aim by half, and its profile is flat.
- Over descriptions, the walk of the tries is a quarter of the CPU, and counting the words an eighth. A cache of the walks was weighed and left: typos repeat too seldom for it to spare over a sixteenth.
- A join's cost grows with the shortest word's postings. Only postings that know the words of other fields would end that.
- A title of over 32 words has no features, so the groups probe each other for it.
- A typo beside a wide prefix, a `min_score` or a phrase with positions still takes a pass for each spelling. So does one beside a very rare filter, which the patch cures only for several fields. Until those are swept, and version 9 is gone, `gateway/rare.rs` stays.
