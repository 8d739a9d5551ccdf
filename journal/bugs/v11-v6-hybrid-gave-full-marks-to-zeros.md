# V6: a `hybrid` gave full marks to matches that score 0

An independent test of vectors found that "couch" found screws and no sofas. A `bool` with a `filter` and a `should` matched everything with the score 0, and `min_max` makes 1 of equal scores.

From cluster version 11, such matches are dropped before any fusion, as in OpenSearch. It costs nothing. The test is `a_hybrid_takes_no_match_that_scores_nothing_once_the_upgrade_is_finished`. `testing/differential/hybrid.py` still has no such half.
