# An import dropped members, and passed over a mapping's rule

A test of imports left four leads. A line with a `_source` lost its other members, a `double` was mapped despite `strict_allow_templates`, a `float` was refused the cell `8.`, and a `print_format` blocked a copy.

## The cause

Any line with a `_source` was taken for a hit. The trial of templates did not know the rule for unknown fields. A number had to end in a digit or a unit.

## The fix

Such a line is a bad document, the trial has the rule, and a field of numbers takes `8.`. That cell still makes no column one of numbers, since it may be an ordinal.
A `print_format` that says what happens anyway is taken. Any other would change answers, and stays an obstacle.

The tests are `a_member_beside_a_source_is_not_dropped_in_silence`, `no_field_is_mapped_where_only_templates_may_add_one`, `a_field_of_numbers_takes_one_that_ends_in_its_decimal_mark`
and `a_print_format_is_an_obstacle_only_if_it_would_change_an_answer`.

## The cost

There is none.
