# The filter `synonym` let a word stand for only the first of several

**Who found it.** An independent test of the fix of Q4, which compared random analyzers with OpenSearch.

**How it showed.** With the rule "ny, new york", a search for both words of "new york", or for that phrase, missed "ny": `testing/reproducers/analysis/flat_synonym_of_several_words_misses.py`.

**The cause.** Even this older filter gives a single word the length of all the words that it is equivalent to. We gave it the length 1, so the search asked for "ny york".

**The fix.** Searches and `_analyze` get the length. Documents do not, since it would change the terms of completions and shingles.
Lucene gives no length in a rule with `=>`, and stored rules do not say how they were written. So a rule counts as an equivalence if it keeps the words and another leads back to them.
That takes `ny, new york => ny, new york` for one too. To store the difference would have needed a new format, and mended no existing index.

**The test.** `the_filter_synonym_lets_one_word_stand_for_all_that_it_is_equivalent_to`.

**What it cost.** Those words are now a phrase, as in OpenSearch, so "new york" no longer finds "york" alone.

## What was left

Of 2,400 random searches full of such synonyms, 517 had found other documents than OpenSearch did, and 81 still did. Such searches were then traced by OpenSearch's `_validate` and Lucene's source.
`testing/differential/graphs.py` now sends them.

| Whose | Cause | Such as |
| --- | --- | --- |
| Ours, [fixed](v8-a-slop-kept-words-off-one-position.md) | With a `slop`, two words could not share a position. | "oak table"~1 missed "nightstand oak" |
| Ours, [fixed](v9-a-synonym-with-a-stop-word-missed-itself.md) | A text's own words were given up if one of them was a stop word. | "vitamin a bedside table" missed itself |
| Lucene's | An ordered `spanNear` [never goes back](v8-k16-a-hit-that-only-we-had.md) for the longer of two spans that begin together. | With indexed synonyms, "who the who table" misses itself there |
| Lucene's | `GraphTokenStreamFiniteStrings` folds a gap into the next word. A synonym that ends there is lost, and so is the gap between two spans. | "vitamin a york" becomes `vitamin york` |
| Lucene's | With a `slop`, a word that a document has twice at one position passes for two. | "rockers who who"~1 finds "rockers who" there |
| OpenSearch's | A gap before a first synonym stays in its span, so some word must come before it. | "the bedside table" misses "bedside table" there |
