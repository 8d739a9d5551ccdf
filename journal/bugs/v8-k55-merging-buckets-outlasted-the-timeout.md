# K55: merging buckets outlasted the timeout

The witness had seen an overloaded gateway answer late, and [a script with huge bulks](v8-k47-k55-not-reproduced.md) did not show it. `testing/reproducers/overload/overloaded_gateway_answers_late.py` does.
With three nodes on two cores and 120 clients, answers came 0.25 and 0.48 s late. On one core, a search with a `timeout` of 2 s took 6.2 s.

## The cause

A gateway merged the buckets of all of a stage's replies in one stretch, without a look at its deadline. Here those were 37 replies, each merged with up to 320,000 buckets.

## The fix

Once it has 256 KB of buckets, it gives way after each reply. The test is `a_search_can_be_stopped_between_two_merges_of_many_buckets`. Such a search now becomes a long one sooner.

In two runs of the script, no answer was late. Nor was any of the huge bulks', and a read beside those was late by 25 ms at most.
