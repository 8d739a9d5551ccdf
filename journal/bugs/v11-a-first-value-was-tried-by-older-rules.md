# A new field's first value was tried by older rules

**How it showed.** In an independent test of clients, a date with a signed year got a 400 if a dynamic template was only then to map its field.

**The cause.** The coordinator gives a new field its rules, and the gateway tried the document before that.

**The fix.** From cluster version 11, the gateway gives the field the same rules by the same function.

**The test.** `rare_date_cannot_be_a_dynamic_fields_first_value.py`.

**What it cost.** Nothing.
