# Q4: A pattern after synonyms was read by the old rules

An independent test of analyzers put a `pattern_replace` after a `synonym_graph`. "Café" was indexed as `caf` and searched for as `café`. With a look-ahead in the pattern, every `match` got a 500.

## The cause

A search parts such an analyzer at its synonyms. The second part was built from the keyword analyzer, and so had the rules of version 7.
The same parting lost the mark by which a `keyword_marker` or a `stemmer_override` before the synonyms keeps a later stemmer off a word.

## The fix

The second part is built from the analyzer itself, so it inherits whatever is not replaced by name. An analyzer that marks words before its synonyms is not parted, and takes the general way through the graph of its tokens.
Sending all analyzers that way would have changed the readings of searches that are right today.

Documents never went through this code, so all that is indexed stays findable and deletable. The test is `synonyms_that_a_text_does_not_have_change_none_of_the_words_that_it_is_searched_by`. The fix costs nothing.
