# A score told a key with a filter of hidden features

An independent test of clients worked out a rival's sales from one score: `testing/reproducers/security/filtered_key_learns_hidden_features.py`.

## The cause

A `rank_feature` without a `pivot` takes the mean of all documents for it, hidden or not.

## The fix

A key with a filter gets a 403 for that, as for all else that tells of every document. The mean comes from two counters, so that of the visible ones would take a pass of its own, and give that key other scores than the rest.

The test is `a_key_with_a_filter_is_not_scored_by_the_mean_of_hidden_features`. Such a key now has to give a `pivot`.
