# A slop kept different words off one position

**Who found it.** Tracing [the searches with synonyms](v8-a-flat-synonym-stood-for-one-word-of-several.md#what-was-left) that differed from OpenSearch.

**How it showed.** With the indexed rule "nightstand, bedside table", the text "nightstand oak" has "table" and "oak" at one position. The phrase "oak table" with a `slop` of 1 missed it.

**The cause.** No two places of a phrase could be filled at one position. Lucene forbids that only for places that common words link.

**The fix.** From cluster version 9, such places form a family, and only its members keep off each other. Sources, positions, nested objects and highlights share that code.

**The test.** `a_slop_lets_different_words_share_a_position`.

**What it cost.** A flag in the steps of such phrases. As in OpenSearch, a word and its own first part can now pass for two words.
