# T: A `dis_max` capped huge scores

`searches_of_lists_with_many_blocks_are_exact` failed once in CI, and the part of the log with its seed was lost. So we had to find a failure again.

| Attempt | Searches | Differences |
| --- | --: | --: |
| The test itself, 170 times | 275,000 | 0 |
| The engine against itself, with other limits, estimates and replicas, on some 2,000 histories | Over 400,000 | 0 |
| Against the naive evaluator, with one number in 12 at an end of the range, in place of one in 1,000 | 1.7 million | 9 |

The second attempt followed a wrong guess: that the new pruning had dropped a hit. Large collections mattered only because they have a document with an extreme number.

## The cause

A product of scores is capped at 10³⁰, so that no sum is infinite. A sum of such products, or their weighted average, can be above that. `dis_max` took the shares of its best and its other scores
with the same capped product, and so gave 2 × 10³⁰ where 5 × 10³⁰ was right. It now takes them uncapped. All nine histories pass, and
`the_best_of_scores_that_are_above_the_cap_of_a_product_is_not_capped` guards it.

Without its seed, we cannot prove that the failure in CI was this one.
