# A document that was too large got a 429 for ever

**Who found it.** An independent test of clients and connectors.

**How it showed.** A document of over 16 MB with an unmapped field got a 429 at every try, and so did later items of its id. With a key it got a 409.

**The cause.** Its gateway foresaw that it would fail, and mapped nothing. Its partition looked for unmapped fields before it looked at the size.

**The fix.** From cluster version 11, the size comes first wherever a partition looks for unmapped fields, also after a script.

**The test.** `oversized_document_with_a_new_field_is_retried_for_ever.py`, and `a_document_that_is_too_large_gets_its_400_though_it_has_a_new_field`.

**What it cost.** Nothing.
