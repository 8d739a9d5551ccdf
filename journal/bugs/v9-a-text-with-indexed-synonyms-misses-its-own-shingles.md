# A text with indexed synonyms misses its own shingles

**[The rules of version 10](../features/search-boxes-as-in-lucene.md) have mended this.**

**How it showed.** A comparison with OpenSearch indexed short random texts in a `search_as_you_type`, with "ny, new york, big apple city" and "tv, television set". It asked for each as a phrase, in `._2gram` and `._3gram`: 230 searches for each of twelve pairs of analyzers.
The table counts the texts that have a phrase's very words, and that only OpenSearch finds.

| The index analyzer has | Searched with the same | Searched without synonyms |
| --- | --- | --- |
| `synonym`, alone or before `stop` | 0 | 0 |
| `synonym` after `stop` | 1: "ny red" misses "ny red of oak" | 0 |
| `synonym_graph`, with or without `stop` | 0 | 7 or 8, of which `bb576157` finds 3, such as "tv television set" |

So a part of it is a regression. With `synonym_graph`, OpenSearch misses 35 to 58 such texts that are found here, partly because it refuses to index 16 to 19 of them. Differences in the other hits were not judged.

**The cause.** It has not been established. The shingles of all readings [share one row of positions](v9-a-phrase-of-shingles-mixed-its-readings.md), where those of the text itself seem not to be neighbours.

By a reading of `shingles_of_readings`, a shingle has the position of its first word, and in a graph "tv" spans two positions. So the next shingle of the text is two further on.

**Why it is open.** No fix was tried. It would change what is indexed, and so needs new rules of analysis, and the formats of version 9 were closed.

**The test.** `text_with_indexed_synonyms_misses_its_own_shingles.py`, which is expected to fail.
