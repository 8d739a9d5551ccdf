# An unfinished phrase missed a text that ends in a synonym

**Who found it.** The comparison with OpenSearch on a catalogue with synonyms (`testing/differential/catalogue.py --seed 9903`).

**How it showed.** With "tv, television set" at index time, `match_phrase_prefix` for "big television s" in `._2gram` missed "big television set": `testing/reproducers/analysis/shingle_of_a_last_synonym_is_misplaced.py`. Release 0.9 found it.

**The cause.** From version 10 the shingles are Lucene's, token for token. There "tv" comes first at its position, and begins no shingle at the end of a text, so "television set" stays at the position before.
OpenSearch still finds the phrase, because it looks for the last shingle in `._index_prefix`, whose text is padded and so has no such slip. We completed the prefix, and looked for the whole phrase in `._2gram`.

**The fix.** Our first guess was to move the shingle, but OpenSearch's `_analyze` gives the same positions, and stored documents have them. So where the analyzer adds words, a phrase without gaps is now also looked for in
`._index_prefix`. That scores as one occurrence, so it adds hits and changes no score.

**The test.** `an_unfinished_phrase_of_shingles_finds_a_text_that_ends_in_a_synonym`. Such a search now checks two phrases, which was not timed.

**What was left.** A last shingle of over 20 characters has no term in `._index_prefix`, and a phrase with a stop word could match there by a longer word. Both are still looked for only among the shingles.
