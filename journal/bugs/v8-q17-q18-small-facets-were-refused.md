# Q17 and Q18: Small facets were refused for buckets that nobody would see

Independent tests of clients and of searches asked for five brands of two indexes, and for the three best of 70,000 sellers. Each got a 400 that said to lower a `size`.

## The cause

All candidates counted against the limit on buckets. Over several indexes, each was also filled with all the aggregations inside it.

## The fix

Only the buckets that are shown count. Over several indexes, a first round finds each value's count and the metrics of the `order`, and the next fills only the chosen buckets.

The tests are `only_the_buckets_that_are_shown_count_against_the_limits` and `the_best_buckets_by_a_metric_are_found_among_more_values_than_an_answer_may_have`.

## The cost

Each level of such `terms` takes one more search of each index. The candidates are bounded by the request's memory.
