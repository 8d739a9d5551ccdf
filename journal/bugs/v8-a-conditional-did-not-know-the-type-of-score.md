# `?:` did not know the types of `_score` and `_value`

**Who found it.** An independent test of [the fix of `?:`](v8-a-conditional-made-a-float-of-a-whole-number.md), which tried it in searches.

**How it showed.** `(featured ? 7 : _score) / 2` gave 3, and not 3.5: `testing/reproducers/scripts/conditional_beside_score_divides_whole_numbers.py`. Since that fix, `flag ? _value.length() : 0.5` was also promoted, which Painless does not do.

**The cause.** Every global was taken for a map, as those of an update are. The generated scripts are all updates.

**The fix.** From cluster version 9, `_score` is a `double`, and `_value` a `def`.

**The test.** `a_conditional_knows_that_a_score_is_a_double_and_nothing_of_a_value`.

**What it cost.** Nothing.
