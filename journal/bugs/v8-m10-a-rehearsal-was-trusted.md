# M10's rest: A rehearsal was trusted where it could be wrong

The authors of [the earlier fixes](v8-m10-a-write-that-lost-a-race-chose-a-type.md) listed seven ways in which a write that was not stored still chose a field's type. An independent test of clients found an eighth:
a patch that was refused for an old value of its document (`patch_refused_for_old_values_chooses_the_type.py`).

## The cause

The fields were mapped on the word of a rehearsal, but a partition could decide otherwise. It knew the old source and the price, which the rehearsal did not. And wherever a race was costly to rule out, the rehearsal was trusted.

## The fix

There is one rule: a write brings a field only if it is then sure to be stored. Any other gets a 429 and maps nothing.

| What a partition goes by | How the gateway is sure of it |
| --- | --- |
| The old source | It is always read. |
| The limit on a document | The gateway prices the version with the partitions' own code (`replica/partition/pricing.rs`). They tell it what the old one has cost. |
| What the epoch can pay | The price is *prepaid* out of the request's grant, as are the earlier writes to that document (`gateway/write/grants.rs`). |
| Other clients' writes | The premise is never waived. If the coordinator cannot tell, the gateway reads the documents again, and proposes the same staged batch under the same id. |

So that a busy document still takes a field, the leader has its rivals wait (`coordinator/server/contests.rs`). That was once rejected, since one client could stall all writes. Now each batch waits only once, for half a second at most.
Batches also say how far they can upset a write, so that plain patches do not defeat each other, nor do plain loads. That also cures `patches_with_new_fields_time_out.py`, in which a hundred clients patched one document. All fields travel with their batch.

| Other option | Why not |
| --- | --- |
| A field stays tentative until a stored document has used it | A later item of the same bulk, on another partition, is stored with the failed item's type in that very epoch. Pins, mirrors and backups also rely on each mapping being a prefix of the next. |
| A write that brings a field is never refused for its cost | A thousand small patches could then cost a thousand large documents. |
| Every batch lists all of its ids | Loads would put megabytes in the coordinator's log, and a slow bulk would still outlast them. |

## The tests

They are in `jobs/tests/new_fields.rs`: `a_write_that_is_too_costly_maps_nothing`, `an_item_that_gets_a_429_for_its_cost_maps_nothing`, `a_write_that_loses_a_race_for_its_document_maps_nothing`,
`a_write_that_is_overtaken_again_and_again_neither_fails_for_that_nor_leaves_a_field`, `an_item_of_a_large_bulk_that_loses_its_document_maps_nothing`,
`a_request_with_many_fields_for_several_indexes_maps_none_if_it_is_refused` and `a_patch_that_is_refused_for_an_old_value_maps_nothing`.

## What it cost

A document that brings a field is analysed once more at its gateway, and its old source is read. Rivals wait, with whatever shares their batch. A bulk that brings over 8 MB of fields to several indexes, or a thousand to each of over 25, needs a second request.

## What is left

A gateway does not price an outgrown document, which can take seconds and gigabytes, nor one for which its request lacks the memory. Such a write maps its fields only at its second try, whose grant does for any document that may be stored.
If it is too costly even for that, its fields stay. That has [since been fixed](v9-an-outgrown-edit-chose-a-type.md).
By reading, so do they if, within the few epochs after the rehearsal, another request changes the mapping so that the document no longer fits, or a small script makes it many times as large. That was not shown.
