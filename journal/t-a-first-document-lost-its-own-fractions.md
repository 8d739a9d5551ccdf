# T: A first document lost its own fractions

**How it showed.** Found by a tester of the clients. `{"variants": [{"price": 10}, {"price": 9.99}]}` got a 201 and mapped a `long`, so its 9.99 and every later price were searched and summed as whole numbers
(`tools/reproducers/mixed_array_is_cut_to_longs.py`). OpenSearch refuses that document, and maps nothing.

**The cause.** A field's first value chose its type, and the others were coerced to it.

**The fix.** A document is refused, as by OpenSearch, if it would make a field a `long` and has a fraction in it. That is not so where a template asks for a `long` whatever the value.

**The test.** `a_new_field_is_not_made_a_long_by_a_document_that_has_a_fraction_in_it`.

**What it cost.** That 400. `[9.99, 10]` and `[1, 2.0]` lose nothing and are still taken, though OpenSearch refuses the first.

## Attacked

A tester of this fix found that a template which makes whole numbers an `integer` went around it, and so did a quoted `"9.99"` (`template_for_integers_cuts_fractions.py`). It now holds for both, and for every whole type.
