# M14: date math in a name found nothing

An independent test of shippers' requests searched `<events-{now/y{yyyy}}.*>`, and got a 200 with no hits.

## The cause

The expression was taken for a plain name or pattern, which no index can have.

## The fix

Such a name gets a 400 that says so: in lists of indexes, single names, items of a bulk, actions on aliases and restores.

The test is `date_math_in_a_name_is_refused_wherever_it_would_find_nothing`. The fix costs nothing.
