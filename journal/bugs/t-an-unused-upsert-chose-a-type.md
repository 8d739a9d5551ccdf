# T: An upsert that was never stored chose a field's type

**How it showed.** Found by a tester of the core. `doc: {discount: 0.75}, upsert: {discount: 0}` on a document that existed mapped a `long`, so the discount was searched as 0. With a word in `doc` and a number
in `upsert`, a sound update got a 400 (`testing/reproducers/mappings/unused_upsert_chooses_the_type.py`).

**The cause.** A gateway maps a write before its partition decides it, so it read both, and always the `upsert` first.

**The fix.** Before it changes a mapping for a request with such an update, the gateway asks whether the document exists, and reads first what would be stored (`which_upserts_will_patch`).
The request's own earlier writes count. Both are still mapped, since another client may make or delete the document meanwhile; the type is then that of a moment during the request.

**The test.** `of_a_patch_and_its_upsert_the_one_that_is_stored_chooses_the_types`.

**What it cost.** A read of those ids, only when a mapping is about to grow, or has refused a document.

## Attacked

Types were right in 266 bulks, sent in a cluster of two releases, through restarts and a pause, and nothing hung while an index was deleted again and again.

A tester of this fix found that the half which is not stored could still get a sound update a 400, now also in three cases that had been taken (`unused_upsert_refuses_a_sound_update.py`). A refusal now has the gateway ask too.
That half may have any fault for which its partition would refuse it (`Discovery::read_spare`; `the_half_of_an_update_that_is_not_stored_need_not_fit`). A field that only that half has is still mapped by it, as the manual says.

In a later attack: updates whose unused `upsert` did not fit were all taken, in bulks through an upgrade.
