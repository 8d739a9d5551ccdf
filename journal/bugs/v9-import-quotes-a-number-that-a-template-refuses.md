# `import` quotes a number that a template refuses (open)

**How it showed.** A comparison with `bb576157` imported `01067` into a `long` with a keyword inside it, and with a `copy_to` whose target comes from a dynamic template with `coerce` off. That release stores 1067. This one reports the row as bad, leaves it out and exits 1.

**The cause.** Such a number [now keeps its zeros in quotes](v8-import-went-by-one-type-of-a-field.md), unless one of its fields refuses those. `Mapping::others` passes over targets that are not mapped yet.

**Why it is open.** It was confirmed after the last change to the program, and no fix was tried. `keeps_zeros` would have to ask `Mapping::template_for` about those targets.

**The test.** `import_quotes_a_number_that_a_template_refuses.py`, which is expected to fail.
