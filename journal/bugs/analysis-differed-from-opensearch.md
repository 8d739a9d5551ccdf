# Analysis differed from OpenSearch in silence

Users reported four wrong answers, each with a script that fails on `b2e1ba4`.

| Report | Cause |
| --- | --- |
| `[^A-Z0-9--]` stripped a hyphen, and `(?U)` and `$` meant something else. | Patterns went to the `regex` crate with only a few escapes rewritten. |
| A search for a ½ inch valve found the ¾ inch one. | Any `type_table` replaces Lucene's own table for Latin-1 with Unicode's categories. |
| `70410-250-3` found `70410-250-4`. | Once `length` had dropped the `3`, the other parts still counted as a reading. |
| `bedside table` found nothing with `minimum_should_match`. | `query_string` applied the rule to the synonyms, and not to the clause around them. |

## Changing what is stored

A document's postings are removed by analyzing it again, so the first two fixes must not reach a document that is already stored.

| Option | Verdict |
| --- | --- |
| Go by the version of the epoch in which each document was written. | Documents stay removable, but an index then has two spellings of a word, and a search makes only one. |
| Reissue all documents during the upgrade. | Searches are wrong while it runs, and a pattern that is now refused has no new meaning. |
| **An index keeps its rules.** | Chosen. Lucene does the same. The price is a reindex to get the fix, and the old reader of patterns stays. |

Each `Pipeline` has its `AnalysisRules`. A gateway gives the new ones only once the cluster is at version 8, and a backup records them.
The other two fixes change only searches, so they go by the version of the epoch that is read, and reach old indexes too.

`b2e1ba4` wrote 281 indexes with generated patterns and delimiters. After the upgrade each gave the same tokens and hits, and none once its text was replaced.

## Patterns

Rewriting more of the syntax could not work. Java's `$` looks past a final line break, its `\b` counts accents, and its `(?i)` is ASCII only. An engine that
backtracks freely would have no cost that replicas agree on. So `pattern/java.rs` parses Java's syntax into the library's tree. The automaton still
finds the matches, and a metered backtracker decides only assertions and groups.

What an automaton cannot match as Java does is refused by name. The first version refused every loop over something that may be empty,
which includes the ordinary `(\s*-?)+`. Java differs only if the empty choice is not the last, so now only that is refused.

| `stages.py` against OpenSearch 3.9 | Same | Refused by both | Refused here alone | Different |
| --- | --: | --: | --: | --: |
| 15,000 generated patterns, most of them odd | 12,520 | 678 | 1,802 | 0 |
| 10,000 generated `word_delimiter` filters | 10,000 | 0 | 0 | 0 |

An earlier run had 6 of 3,193 filters differ. Lucene does not join a word to an `ALPHANUM` part under `catenate_numbers` alone, and
removes a possessive even if its apostrophe has a type. Both were fixed.

## Dropped parts

Lucene loses the gap of a dropped part. At the end of a text that removes the reading, which is right. Elsewhere it keeps the other parts, or
misplaces the next word, so that the phrase `704-25-3 door` misses those very words.

We remove the reading at the end, as Lucene does. In an exact phrase the parts count only together with the whole word, so it finds itself and no sibling.
Elsewhere they count as in OpenSearch, so a `match` for `704-25-3 door` still finds `704-25-4 door` in both. Removing them there too would make
`usb-c cable` miss `usb c cable`, which OpenSearch finds.

With filters that drop words, the hits of 89 of `graphs.py`'s 1,200 searches differ. Of the 36 that were read in an earlier run, most were a text that misses itself
in OpenSearch, or a phrase that finds a sibling there. Without such filters, 2 of 4,000 differ. Both are phrases of several article numbers. In one, Lucene lets two
words of a phrase with a `slop` share a position. The other has a prefix, and only we have a hit, [which is right](v8-k16-a-hit-that-only-we-had.md).
