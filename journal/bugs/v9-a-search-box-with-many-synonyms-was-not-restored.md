# A search box with many synonyms was not restored

**How it showed.** An independent test of [the fix of the middle word](v8-q7-synonyms-broke-shingles.md) could not restore a backup of `bb576157`. Its `search_as_you_type` had a text of 10,000 words with 12 synonyms each.
A new index refused 400 such words as too costly.

**The cause.** A restored field is a new one, so its shingles followed every reading: 1,728 triples for each position, in place of 12.

**The fix.** In a document, the readings beyond a position's first 27 may differ from the text in only one word. So they grow with the sum of the synonyms, and not with their product. A search still follows all.
To keep the old rule in a restore would not have helped a program that loads its documents into a new index.

**The test.** `a_search_box_takes_a_text_of_many_synonyms_and_finds_any_one_of_them`, and `testing/reproducers/upgrades/old_search_box_with_synonyms_is_not_restored.py`.

**What it cost.** At such a position, a search analyzer without the synonyms may miss a shingle that has synonyms of two words. A document can still have about nine times the shingles that it had in an older field.
