# A boost reached a `min_score` inside a `boosting` query

**What happened.** A random search of `crates/search` lost a hit. It was sorted by a field, and had a boost of 0 around a `boosting` query, around a `function_score` with a `min_score`.
The same code is in `b2e1ba4`.

**Why.** The boost of a `boosting` query multiplies its whole score, and does not reach the query inside. Where no score is wanted, rewriting dropped that wrapper, so the boost fell on the inner query and changed what
reached its `min_score`. It took a part that needs rewriting, such as a fuzzy word.

**The fix** keeps the wrapper, without its functions, if there is a `min_score` inside.

**A wrong guess.** It showed minutes after memtables began to test words exactly, and the seed passed with that turned off. But the test draws later searches by what earlier ones sent, so any change of plan
gives a seed other searches.
