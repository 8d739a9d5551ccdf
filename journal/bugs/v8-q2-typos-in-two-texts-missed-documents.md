# Q2: A search with typos in two texts missed documents

An independent test of search plans saved a search that required "walnut" while no listing had that word. After twelve were written, the search found six. The next one found all.

## The cause

The rare spellings that share a group become one list, whose words may be of several fields. It was given the estimate 0, so that it would always drive. But a word that is recalled to have no postings
costs as little, and won the tie. The mixed list was then probed for. Its field was taken from its first term, so words of the description were tested against the signatures of the title.

## The fix

A list has a field only if whoever makes it has seen that all of its terms share one. The mixed list has none, so no signature speaks for it. Making it win every tie would have left a false field for the next shortcut to trust.

## The test

The random schemas had only one text, so no run could have found this. The searches of `tests/shortcuts.rs` have [two texts and false estimates of zero](v8-q1-min-score-beside-a-category-lost-matches.md#the-test),
and the test counts the plans in which such a list is probed for.

## The cost

In that one search, the list is probed for without the help of signatures.
