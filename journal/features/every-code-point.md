# Cutting words as Lucene does, for every code point

> **In short.** The tokenizer is a small grammar over kinds of characters, and is compared with OpenSearch on every code point.

**The problem.** `match ★` found nothing, and on a real catalogue most scores differed a little from OpenSearch's, since a
dropped word changes a field's length and so the average of them all. The tokenizer took Unicode's word boundaries from a
library, and kept the pieces that had a letter, a digit or an emoji. It had been compared with OpenSearch on prose and on some 90 odd values.

Asked about each of the 1,112,064 code points alone, OpenSearch 3.9 disagreed on 30,716. We dropped 3,237 that it keeps: ★, ♪, ☞, ♡ and the
like are *pictographs* but not emoji. And we kept 27,479 that it drops, as Lucene's tables are those of Unicode 12.1 and ours were of 17.

| Option | Outcome |
| --- | --- |
| Add the pictographs to what makes a word | Cures the report and none of its siblings. Lucene does not filter the annex's pieces: it takes the longest match of a grammar, so it also differs on joiners, variation selectors, flags, Thai marks and long words. |
| A table of all code points, recorded from OpenSearch | Exact, but over a thousand ranges that nobody can read. |
| One regular expression over UTF-8, with Unicode's classes | Each class is hundreds of states, and the grammar repeats them. It would need a lazy automaton with a cache for each thread. Not built. |
| **Sort characters into a few dozen kinds, and match a regular expression over the kinds** (chosen) | The properties come from `regex-syntax`, cut back to age 12.1, with a few dozen characters changed back. `regex-automata` makes the automaton. The grammar is 20 lines. |

ASCII text keeps its own quick path, which a property test holds to the grammar.

`testing/differential/code_points.py` compares 20.9 million texts in about 12 s: every code point in 17 contexts, every short run of the
kinds, and words that reach the limit of 255 units. Its first run found one block that Unicode 12.1 had reserved for pictographs and later
gave away, and **600 letters that `asciifolding` folded differently.** No property predicts Lucene's choices there, so that filter now has a table of
what OpenSearch answers, and the `deunicode` library is gone. Now no text differs. `crates/source/tests/code_points.rs` holds the
checksums of OpenSearch's words, so that this stays true without a peer.

**One difference is on purpose.** Where no word begins, Lucene moves on by one character and tries again, for up to 255 each time. A
document of 16 MB of underscores would cost four billion steps, on all three replicas. We try such a run once in 255 characters. So where more than
254 underscores or joiners lead up to a word, it keeps another number of them.

**Old data.** An edit analyzes the old source again to remove its postings, so the data format rose to 5. Versioning the analysis
would have kept the wrong tokenizer alive for ever. A backup holds sources, and is analyzed anew as it is restored. Its synonyms are too, so a rule such as
`5★, five` under the `synonym` filter has become a phrase, and the restore refuses it, saying that it needs `synonym_graph`.

Lower case still comes from the standard library. If a new compiler changes it for any character of a word, the test fails.
