# Q11: `index_options` was ignored

An independent test of searches turned frequencies off, and a title that repeated its word still came first.

## The cause

The option was dropped with a warning.

## The fix

From cluster version 9 on it is kept, and the field's similarity counts a word once. Indexing each word once would have given OpenSearch's very scores.
But phrases on such fields would have stopped working, and existing indexes could not have been given the option.

The tests are `a_text_without_frequencies_counts_each_word_once_and_still_has_its_phrases` and `frequencies_can_be_turned_off_in_a_field_from_before_version_9`.

## The cost

An older index needs its mapping sent again.

## Lengths

That left repeats in a text's length. Now a field that is made with the option counts its distinct words, and has OpenSearch's scores. Positions are still indexed, so phrases work.
A field that gets the option later, which OpenSearch refuses, keeps its lengths, since the field's total must lose just what each document added.
The test is `the_length_of_a_text_without_frequencies_is_that_of_its_distinct_words`.
