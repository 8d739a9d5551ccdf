# T: A live reindex changed every seeded `random_score`

An independent test of the core paged through a random order during a switch, and missed and repeated hits.

## The cause

A copy showed its original's `_seq_no`, but groups scored it by the seq of its own row.

## The fix

From cluster version 9, groups are told the `_seq_no`, as they are after a reissue. Searches take a row's seq for an upper bound of that, so the coordinator keeps the destination's seqs from falling behind the source's.

The test is `a_seeded_random_score_is_the_same_after_a_switch`. Each copied row has one more number. An index that was switched at version 8 changes its order once more, at its next switch.
