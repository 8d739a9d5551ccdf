# A prefix with two stop words missed the end of a text

**Who found it.** The comparison of `search_as_you_type` with OpenSearch that led to [the fix for one stop word](v8-shingles-began-with-stop-words.md).

**How it showed.** In `._3gram`, the phrase prefix "oak of the" did not find "red oak".

**The cause.** OpenSearch pads the end of a text with gaps for its prefixes. Here no shingle begins with the last word.

**The fix.** From cluster version 9 the field of the single words stands in, as it does for one gap. No word may fill a gap before the last, so texts with a shorter shingle that does are left out.

**The test.** `the_end_of_a_text_fills_several_gaps_of_an_unfinished_shingle`, with OpenSearch's hits.

**What it cost.** Such a search also reads the lists of all pairs that begin with its last word.

**What was left,** until [version 10 indexed the prefixes](../features/search-boxes-as-in-lucene.md). That also leaves out "oak table oak": `testing/reproducers/analysis/prefix_of_shingles_misses_a_repeated_last_word.py`. Terms cannot tell it from "table oak table", which has the same words and pairs.
It needs a phrase that can ask for an empty position, which is a new message, or padded shingles in the index.
