# A phrase of shingles mixed its readings

**Who found it.** The comparison with OpenSearch that followed [an earlier fix](v9-a-shorter-synonym-left-a-gap-among-shingles.md).

**How it showed.** With "ny, new york, big apple city" in a `synonym_graph`, "new york tv" missed itself in `._3gram`: `testing/reproducers/analysis/phrase_on_shingles_mixes_synonyms_of_several_lengths.py`.

**The cause.** The shingles of all readings share one row of positions. The phrase needed one at each, also where only the longest reading has any.

**The fix.** From cluster version 9, the shingles of each reading are a phrase too. If the readings have over 64 words together, the phrase is looked for in the field of the single words, where they do not multiply.
The mixed phrase stays beside them, since documents that were indexed with the synonyms have that very row.

To copy OpenSearch was no cure. Its `_validate` shows that it often asks for any one shingle of any reading, so that "oak ny" finds "big apple city" without any oak. Elsewhere it needs them all, and misses the text itself.

**The test.** `a_phrase_of_shingles_finds_each_reading_whatever_its_length`.

**What it cost.** Such a phrase has more clauses. Its hits and scores are not OpenSearch's where that mixes readings.
Of 200 phrases that were full of such synonyms, 17 had missed their own text where OpenSearch finds it, and none does now. But 153 now differ from OpenSearch where 40 did, since in 130 it misses that text itself.
The same phrase on the field of the single words has each of the added hits.

**What the fix broke.** An independent test of it found 13 of 1,200 phrase prefixes newly refused, since each reading counted against the search's clauses and expansions: `phrase_prefix_with_synonyms_is_refused.py`.
The readings now have limits of their own, so a search can cost twice what it could. Beyond those only the mixed phrase is looked for, as in OpenSearch and in `bb576157`, which can miss the text.
