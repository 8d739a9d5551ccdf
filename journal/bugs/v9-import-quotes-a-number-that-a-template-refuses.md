# `import` quotes a number that a template refuses

**How it showed.** A comparison with `bb576157` imported `01067` into a `long` with a keyword inside it, and with a `copy_to` whose target comes from a dynamic template with `coerce` off. That release stores 1067. This one reports the row as bad, leaves it out and exits 1.

**The cause.** Such a number [now keeps its zeros in quotes](v8-import-went-by-one-type-of-a-field.md), unless one of its fields refuses those. `Mapping::others` passes over targets that are not mapped yet.

**The fix.** The templates of those targets are asked too. That costs nothing but the zeros in the keyword, as in `bb576157`.

**The test.** `import_quotes_a_number_that_a_template_refuses.py`, which failed before.
