# Q20: A scroll by `_index` refused its own id

An independent test of clients got "Cannot parse scroll id" for a second page.

## The cause

A search is first compiled without its lookups. That plan had other sort keys, and the cursor was checked against them.

## The fix

Only the plan that is run checks the cursor.

The test is `a_scroll_by_the_name_of_its_index_has_further_pages`.

## The cost

There is none.
