# K85: Quepid could not open the explanation of a `function_score`

**How it showed.** A test of clients found one opaque line where OpenSearch gives the words and the functions.

**The cause.** Quepid opens a part only if its description has one of Lucene's phrases.

**The fix.** The description ends in the phrase of its `boost_mode`, such as `product of:`. Lucene has no true one for `replace`.

**The test.** `quepid_cannot_read_a_function_scores_explanation.py`.

**What it cost.** A program that matched the old words must change.
