# An alias took a filter that did not fit its index

An independent test of searches gave an alias the filter `price: cheap`, on a number. It was taken, and every search by that name then failed. OpenSearch refuses the alias.

## The cause

The filter was checked against an empty mapping.

## The fix

It is compiled for each index that gets the alias, also in a request that creates the index. The refusal goes through the coordinator, so a keyed retry gets its first answer.
The gateway decides this, since the coordinator knows no queries. A field that is mapped at the same moment can still be at odds with the filter, just as one that is mapped later can. So a restore is not checked.

The test is `an_alias_is_refused_a_filter_that_does_not_fit_the_mapping`.

## The cost

Adding an alias with a filter takes one more read.
