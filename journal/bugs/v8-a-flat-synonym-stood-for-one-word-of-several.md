# The filter `synonym` let a word stand for only the first of several

**Who found it.** An independent test of the fix of Q4, which compared random analyzers with OpenSearch.

**How it showed.** With the rule "ny, new york", a search for both words of "new york", or for that phrase, missed "ny": `testing/reproducers/flat_synonym_of_several_words_misses.py`.

**The cause.** Even this older filter gives a single word the length of all the words that it is equivalent to. We gave it the length 1, so the search asked for "ny york".

**The fix.** Searches and `_analyze` get the length. Documents do not, since it would change the terms of completions and shingles.
Lucene gives no length in a rule with `=>`, and stored rules do not say how they were written. So a rule counts as an equivalence if it keeps the words and another leads back to them.
That takes `ny, new york => ny, new york` for one too. To store the difference would have needed a new format, and mended no existing index.

**The test.** `the_filter_synonym_lets_one_word_stand_for_all_that_it_is_equivalent_to`.

**What it cost.** Those words are now a phrase, as in OpenSearch, so "new york" no longer finds "york" alone.

**What was left.** Of 2,400 random searches full of such synonyms, 517 found other documents than OpenSearch did, and 81 still do. Two of those agreed before.
Those that we looked at are nearly all long phrases, with synonyms in the documents too or with a stop word inside a synonym. In some OpenSearch misses the very text. They were not traced.
