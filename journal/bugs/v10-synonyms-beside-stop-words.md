# Synonyms beside stop words

**Who found it.** [An attack on version 10](../testing/attacks-on-version-10.md). With `stop` after a `synonym_graph`, two of 6,600 random searches missed a hit that OpenSearch gives. Others had more hits or other scores, and none was traced.

**How it was traced.** We ran `testing/differential/catalogue.py` without its excuses, with 2,000 searches for each of 18 pairs of analyzers, and 12,000 searches of `graphs.py` with their scores.
Of the 36,000, 194 differed. OpenSearch's `_validate/query?rewrite=true` showed what it had made of each.

## What was ours

| Cause | Such as | Cure |
| --- | --- | --- |
| A synonym of several words was looked for among the shingles of a `search_as_you_type`, even after a stop word. Lucene's reading then begins with a gap, which keeps it in the field of the single words. | "of new york" scored 1.29, against 2.16 | The same here, also in `cross_fields` |
| A word that the filters gave twice at one position counted once. | "rug" with "rug, rugs, carpet" and a stemmer, or "nightstand table" with the filter `synonym` | A stretch keeps its repeats |
| In `._index_prefix`, a word counted once however many shingles began with it. | Any phrase with a synonym in the fields `*`, if documents have the synonyms too | It counts for each |
| The phrases that we add for the readings of shingles raised scores even where they could add no hit. | "new york" in `._2gram` scored 4.23, against 1.29 | They are left out if the mixed phrase has one place, or the single words are searched too |

All four wait for cluster version 10. Their tests are at the end of `crates/epochal/tests/api/synonyms.rs`.

## What is OpenSearch's

Every missed hit was one of these. Each is a hit that OpenSearch does not give if the synonyms are taken away, or if the reading is sent by itself.

| Its query | So |
| --- | --- |
| The phrase "nightstand of chairs" becomes `spanNear([spanOr([bedside table, nightstand]), chairs])`, without the gap. | It finds "nightstand chairs", and misses the very words. |
| With `stop` first, "pine a big apple city" loses the gap before the synonym. | It finds "pine big apple city". |
| "the who", with the synonym "rockers", becomes `rockers` alone. | `-(the who)` does not exclude "the who", and the phrase does not find it. |
| "chest of drawers" becomes `spanNear([gap, chest, drawers])`. | It misses the very words. |

To be sure that nothing of ours hides among those, `catalogue.py` now settles each hit of a phrase on which the two differ by sending OpenSearch every reading by itself. Among 6,000 searches, that gave our answer for every such phrase in one field of single words.

## What was not done

| Option | Why not |
| --- | --- |
| Copy the broken graph | A text would miss its own words, which 0.9 finds. |
| Give OpenSearch's hits its scores, and only add the hits that it loses | That takes a `must_not` of its phrase, which cannot be deferred, so that searches of large indexes would be refused. |
| Count a phrase twice where a document has its first word twice at one position | The phrase would be more frequent than its other words, which every bound of its score rules out, Lucene's own too. |
| Keep completing and correcting a word that is given twice | It was tried, and 11 of 2,000 searches then scored otherwise. OpenSearch does neither for any word with synonyms. |

One difference of ours is left, in 2 of the 36,000. If a whole unfinished phrase is one synonym, and a text with indexed synonyms has two of its completions at one position, we count both. The cure would be a new kind of phrase in the steps.
