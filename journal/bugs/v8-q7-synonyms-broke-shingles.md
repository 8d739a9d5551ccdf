# Q7: Synonyms broke the shingles of a search box

An independent test of searches gave a `search_as_you_type` the synonyms `sofa, couch`. "sofa bed" then did not find itself in `._2gram`.

## The cause

Shingles were made from the tokens in a row, so a word was joined to its own synonym.

## The fix

A search's shingles follow each way through its tokens, as in OpenSearch. Those of documents cannot change, since their postings are removed by analyzing them again.
So where the documents' analyzer adds words too, a search looks for both kinds. Following the ways alone would have missed a text's own triples there.

The test is `the_shingles_of_a_search_box_follow_each_synonym`.

## The cost

Such a field has up to twice the clauses.

## The middle word

That left triples which did not find a synonym of their middle word. From cluster version 9, the coordinator marks each new field of shingles, and its documents follow each way too, as in OpenSearch.
An older field must be reindexed for that. Trying every order of the synonyms in the search would have spared that, but not for a rule that goes one way, or a search analyzer without synonyms.
A field whose filters make n-grams or shingles of their own keeps the old rule, since ten words at each position would give a thousand triples.

The comparison with OpenSearch then showed that, under the filter `synonym`, "tv" for "flat screen" was joined to "screen". It now leads past both words: `a_shingle_joins_a_synonym_of_several_words_to_the_word_after_them`.
