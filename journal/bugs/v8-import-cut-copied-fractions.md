# An import cut off fractions in the target of a `copy_to`

An independent test of clients and imports loaded 1 and then 2.5 into a `float` that was copied to a new field, where 2.5 was indexed as 2.

## The cause

Types were chosen only for the fields of the file, so the first row chose that of the target.

## The fix

A new target that is given numbers is mapped first, with a type that holds all that is copied or written to it.

The test is `the_target_of_a_copy_gets_a_type_for_all_that_is_copied_into_it`.

## The cost

A target that needs a `double` takes an admin's key, as any such field does.
