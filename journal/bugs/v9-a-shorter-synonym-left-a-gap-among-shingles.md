# A shorter synonym left a gap among shingles

**Who found it.** An independent test of [the fix of shingles with stop words](v8-shingles-began-with-stop-words.md).

**How it showed.** With the rule "ny, new york, the big apple", the phrase "the big apple" missed itself in `._2gram`: `testing/reproducers/phrase_on_shingles_misses_its_own_synonym.py`.

**The cause.** That fix gave each shingle the position of its first word. "york" has a position of its own in the graph and begins no shingle, so it left a gap between "the big" and "big apple".

**The fix.** As in Lucene, such a word takes no position.

**The test.** `the_end_of_a_shorter_synonym_leaves_no_gap_among_shingles`. The fix costs nothing.
