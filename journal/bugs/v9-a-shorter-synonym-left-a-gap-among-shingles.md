# A shorter synonym left a gap among shingles

**Who found it.** An independent test of [the fix of shingles with stop words](v8-shingles-began-with-stop-words.md).

**How it showed.** With the rule "ny, new york, the big apple", the phrase "the big apple" missed itself in `._2gram`: `testing/reproducers/analysis/phrase_on_shingles_misses_its_own_synonym.py`.

**The cause.** That fix gave each shingle the position of its first word. "york" has a position of its own in the graph and begins no shingle, so it left a gap between "the big" and "big apple".

**The fix.** As in Lucene, such a word takes no position.

**The test.** `the_end_of_a_shorter_synonym_leaves_no_gap_among_shingles`. The fix costs nothing.

**What was left.** Of 5,000 searches of such fields that were full of synonyms and stop words, 211 differed from OpenSearch before these two fixes, and 104 do now. Many are OpenSearch's own misses.
But the shingles of all readings share one row of positions, so a phrase can need one that only a longer reading has: `testing/reproducers/analysis/phrase_on_shingles_mixes_synonyms_of_several_lengths.py`. [A phrase for each reading](v9-a-phrase-of-shingles-mixed-its-readings.md) has mended that.
