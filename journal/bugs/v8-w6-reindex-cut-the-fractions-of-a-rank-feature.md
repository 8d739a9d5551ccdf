# W6: `_reindex` cut off the fractions of a rank feature

An independent test of [the fix for M11](v8-m11-reindex-still-cut-fractions.md) copied 10 and 2.5 from a `rank_feature`, and from a `long` with a `double` for a multi-field. Both copies counted 2.5 as 2.

## The cause

Any field that is stored as a long was trusted to hold only whole numbers.

## The fix

These two are in doubt, so the copy looks at its documents first.

The test is `a_copy_keeps_the_fractions_of_a_rank_feature_and_of_a_multi_field`. Such a copy reads its matches twice.
