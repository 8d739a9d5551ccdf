# T: A first document lost its own fractions

**How it showed.** Found by a tester of the clients. `{"variants": [{"price": 10}, {"price": 9.99}]}` got a 201 and mapped a `long`, so its 9.99 and every later price were searched and summed as whole numbers
(`testing/reproducers/mappings/mixed_array_is_cut_to_longs.py`). OpenSearch refuses that document, and maps nothing.

**The cause.** A field's first value chose its type, and the others were coerced to it.

**The fix.** If any of a document's values of a new field has a fraction, the field is mapped as if that one had come first.

**The test.** `a_new_field_is_not_made_a_long_by_a_document_that_has_a_fraction_in_it`.

**What it cost.** Such a document is read once more. We take it, as we always took `[9.99, 10]`, where OpenSearch refuses both.

## Attacked

The first fix refused the document, as OpenSearch does. A tester of it found three ways around: a template that makes whole numbers an `integer`, a quoted `"9.99"` (`template_for_integers_cuts_fractions.py`),
and a bulk whose next document mapped the `long` after all, so that the first was then taken (`bulk_cuts_a_first_documents_fractions.py`). Choosing the right type has no such order to keep, and refuses nothing that was taken before.

A second tester found that this overruled a template whose type keeps fractions, such as `double` (`float_overrides_a_template.py`). Only a whole type now gives way. As a `float`, a large whole number beside the fraction
keeps only seven digits, as it would if the fraction had come first.

In a later attack: nested objects, dotted keys, `copy_to` and multi-fields got the right types.
