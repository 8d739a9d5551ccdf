# Histograms of several indexes were refused

The comparison with OpenSearch, once it had several indexes, got a 400 for 13 of its first 511 such searches. Each had a histogram that was `keyed`, or whose indexes had values that lay apart.
That is the usual case for a histogram by day over an index for each month.

## The cause

The sum is made of the indexes' answers, and none of those has the empty buckets between its own values and another's.

## The fix

If there are such gaps, one index is asked for the same histogram of no documents, over the span of all. That gives the keys, their spelling and the empty aggregations inside, with no second calendar in the sum.
To widen every index's histogram would have needed a further round each time, and a way to tell the padding from the client's own `extended_bounds`.

The test is `histograms_have_the_empty_buckets_between_the_indexes_and_can_be_keyed`.

## The cost

A search with gaps takes one more search of one index.
