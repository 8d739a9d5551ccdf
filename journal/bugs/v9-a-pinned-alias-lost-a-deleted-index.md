# An alias of a pinned epoch lost a deleted index

An independent test of [R11's fix](v8-r11-an-unrelated-point-in-time-kept-a-deleted-index.md) made a lookup by an alias of two indexes, under a point in time. It got a 400, and once one index was deleted, hits from the other.

## The cause

Dropping an index took its links out of every epoch. That was harmless while any pin kept every index of its time.

## The fix

From cluster version 9, links go only when no readable epoch has them. A name that has a link to a dropped index is still ambiguous, or else missing.

The test is `an_alias_of_a_pinned_epoch_does_not_come_to_mean_the_index_that_is_left`.

## The cost

There is none.
