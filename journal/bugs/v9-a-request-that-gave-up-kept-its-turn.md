# A request that had given up kept its turn

An independent reader of the latest fixes found this, as `request_that_gave_up_keeps_its_turn.py`. Four clients added fields to one document by scripts, and one more with a `timeout` of 300 ms got them 429s. No release had this bug.

**The cause.** The leader [has rivals wait](v8-m10-a-rehearsal-was-trusted.md) up to 2 s for a request that was defeated, and did not learn that it would not come back. That used up the rivals' time, so they gave up too, and left more such turns.

**The fix.** A gateway whose request ends without a last verdict proposes a batch of no requests under the same contestant, which ends the turn. The leader remembers that for 2 s, since the request's own proposal may still be waiting.
A proposal's deadline could not end the turn, as it says nothing of the request's `timeout`.

**The test** is `nobody_is_refused_for_the_turn_of_a_request_that_has_given_up`.

**What it cost.** One small proposal for each such request. The turn of a gateway that dies still lasts 2 s.

**A first form** counted that batch as a client's write, so a last try that brought a field spoilt its own lull. `an_edit_of_an_outgrown_document_maps_its_field_just_if_it_is_stored` showed that.
