# M18: a quoted number refused a whole bulk

An independent test of shippers' requests sent `"version": "5"`, and a body with a byte order mark. Each whole bulk got a 400, which shippers take for final.

## The cause

Actions and updates were read by serde's strict types.

## The fix

Their numbers and flags are read from the text, with or without quotes, so a version keeps all of its digits. A byte order mark is dropped from the start of every body.

The test is `a_bulk_may_quote_its_numbers_and_flags_and_begin_with_a_byte_order_mark`. The fix costs nothing.
