# Q8 and Q16: Pages of several indexes lost hits, or were refused

An independent test of searches paged through an `integer` and a `long` index, and hits without a value were on no page. If an index did not map the field, the second page was a 400.

## The cause

Each index showed and read sort values by its own type, with its own stand-in for a missing one.

## The fix

The indexes agree on a type for each key before any is searched. Where none holds all values, each keeps its own, numbers are compared exactly, and a missing one is shown as infinite.
A value that an index cannot have becomes the nearest that it can, and the later keys are set so that they decide nothing. Casting all to doubles would have made large whole numbers tie in the merge and not in their index.
The merge also lets a real value at the end of its range tie with a missing one, as one index does.

The test is `pages_have_each_hit_once_whatever_types_the_indexes_give_the_sort_field`.

## The cost

The `sort` is read twice for each index.
