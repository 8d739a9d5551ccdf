# An import took thousands for decimals, and dropped a routing

An independent test of the operator's tools imported a German TSV with dotted dates. The price `1.200` became 1.2, without a remark. A hit with its routing in `fields._routing` lost it.

## The cause

Only semicolons, a currency or a decimal comma elsewhere put `1.200` in doubt. The `fields` of a hit were passed over whole.

## The fix

A column of dotted dates raises the same doubt, which `--decimal` settles. A routing among the `fields` counts if there is none beside the `_source`.

The tests are `a_point_beside_dotted_dates_may_separate_thousands` and `a_routing_among_the_fields_of_a_hit_is_kept`.
The cost is that such a file whose points do mean decimals needs `--decimal point`, unless some cell proves that.
