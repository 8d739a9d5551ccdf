# Three harmless spellings refused a whole bulk

An independent test of clients sent `"_type": null`, `"version": 1.7e12` and a script with `"options": {}`. OpenSearch takes all three. Here each whole bulk got a 400.

## The cause

Both keys were unknown, and a whole number was read only from plain digits.

## The fix

A null `_type` and empty `options` are passed over, the latter also in a search. A number with an exponent is read as a double, and must be whole.

The test is `a_null_type_an_exponent_and_empty_options_change_no_write`. The fix costs nothing.
