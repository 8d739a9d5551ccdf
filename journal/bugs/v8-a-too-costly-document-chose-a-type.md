# A document that was too costly chose a field's type

[A later fix](v8-m10-a-rehearsal-was-trusted.md) has replaced this one and its tests.

**How it showed.** An independent test of writes sent `"weight": 2` beside 900,000 words, and got a 400. The field was a `long` all the same: `too_costly_document_chooses_the_type.py`.

**The cause.** A rehearsal left a source that is too costly even without its new fields to its partition, which alone knows what the old version has cost.

**The fix.** If there is no old version, and no original in a backup or another index, the gateway refuses the write and maps nothing. A first version counted only the analysis, and not the price of the source itself, which the script showed.
An edit and a script are still open, and so is a document that only the values of its rows make too costly. A way was weighed to send those without their fields first,
and to map them once their partition has accepted the price. An item of a bulk has no second try, so it would get a 429 for ever.

**The test.** `a_new_document_that_is_too_costly_maps_nothing`. `an_edit_that_is_too_costly_maps_nothing` is expected to fail.

**What it cost.** Nothing.
