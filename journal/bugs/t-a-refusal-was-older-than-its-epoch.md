# T: A refusal was older than its epoch

**How it showed.** Found by a tester of the core, by reading, and then seen in the simulation. A write got `index_not_found_exception` with an `_epoch` of 18, though the index had taken a document in epoch 17.
Whoever orders results by their epochs would take a delete's 404 to mean that there was no such document then.

**The cause.** A gateway refuses such a write by its own catalog, and sends it on with the rest of its request, whose epoch it gets. The coordinator checked the names that a gateway had found, but not those that it had missed.
The same went for a missing alias, and for a document whose new fields could not be mapped.

**The fix.** A batch has the `Grounds` of its refusals: hashes of the names, the indexes of such documents, and the last epoch of the catalog. If any of them has changed since, the coordinator turns the batch away,
and its gateway aims again. To go by the catalog's version would be simpler, but every point in time raises that, and a slow bulk might never get through.

**The tests.** The three stories in `testing/sim/tests/catalog.rs` whose names end in `at_its_epoch`.

**What it cost.** A field in a batch, so it holds only from version 7. A batch with such a document is staged again if its index's mapping grows meanwhile, and may get a 503 if that happens at every try.

## Attacked

A tester of this fix found that one bad document starved a bulk of 20,000, while another client added ten fields a second (`one_bad_document_starves_a_bulk.py`). A document that is at fault in what is mapped already
now gives no grounds, since no growth can lift its refusal (`a_document_that_can_never_fit_is_refused_though_its_mapping_keeps_growing`). The cost above remains for one whose fault lies in its new fields,
and the other requests of its batch wait with it.

Deletes raced the making of their index 120 times, and none of 413 refusals had too late an epoch, where the build before had dozens; bulks with refusals also held through an upgrade.
