# M20: a gateway that had just started said to finish the upgrade

An independent test of epochs stored a script at a gateway that had restarted and reached no majority. It got a 400, which clients take for final.

## The cause

`store_script` went by the roster in hand, which is empty after a start.

## The fix

It asks `is_at`, as every other refusal for a version does, and so gives a 503. The other readers of the roster's version have a watermark first, which brings the roster.

The test is `a_gateway_that_starts_without_a_majority_refuses_nothing_for_good`. The fix costs nothing.
