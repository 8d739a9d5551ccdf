# A nested score lost its last bit

**Who found it.** The random searches, once they crossed nested objects, points and slops with every shortcut. It was the only difference in about three million.

**How it showed.** With seed 1700103, where `k1` is 0, two hits scored one bit below the naive evaluator. No plan had a say in that.

**The cause.** A nested score is cut to its bound, and that was rounded to the nearest `f32`, which may be below it.

**The fix.** From cluster version 9, the bound is rounded up.

**The test.** `a_nested_score_that_reaches_its_bound_keeps_its_last_bit`. The fix costs nothing.
