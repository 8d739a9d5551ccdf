# A write that lost a race, or was refused as a whole, chose a field's type

[A later fix](v8-m10-a-rehearsal-was-trusted.md) deals with what this one left.

The author of [the fix for M10](v8-m10-what-was-never-stored-chose-a-type.md) knew that it left this. A `_create` with `"weight": 2` was overtaken and got a 409, or a request got a 503. The field was a `long`
all the same, so a later 2.5 counted as 2. Any `index` of a missing document with an `if_seq_no` of 0 did that too, for the sake of `import`.

## The cause

Fields were a proposal of their own, in an earlier epoch. So they took effect whatever then became of the write.

## The fix

From cluster version 9 the fields travel in the batch's proposal, and are mapped just if that is sealed (`coordinator/state/growth.rs`). Every batch lists a hash of each id that it writes to.
One that brings fields names the documents which bring them, and the epoch at which they were read. If another batch has named one since, it is turned away and rehearsed again.

Only an id of the form that every release of `import` uses, `import-` and 32 hexadecimal digits, still has fields mapped by a write that must fail.

| Other option | Why not |
| --- | --- |
| Take the field back after the write has failed | A rival may have been stored with that type by then, and the gateway may die in between. |
| Store the document first, and map afterwards | It would be visible in an epoch in which its field cannot be searched. |
| Go by partitions, which the coordinator knew already | A busy index writes to every partition in every epoch. |
| Have the leader hold the rivals back | A batch has many clients' writes, so one client with a busy document could stall them all. |

## The tests

`jobs/tests/new_fields.rs` has `a_write_that_loses_a_race_for_its_document_maps_nothing`, `a_request_that_is_refused_as_a_whole_maps_nothing` and
`of_the_writes_whose_condition_fails_only_a_specimen_of_import_maps_its_fields`. `a_document_that_never_rests_still_takes_a_new_field_after_a_few_tries` guards the other side.

## What it cost

Four bytes for each write in the coordinator's log, and in its memory for six seconds. A write that brings a field takes one epoch less, or up to a second more if its document is contested.

## What is left

Updates are promised never to fail for a race, so after a second or [a few tries](v9-a-new-field-in-a-busy-document-used-up-the-throttle.md) the last rehearsal is trusted. A batch of over 2,048 ids lists none, which keeps proposals small. A small request takes
that for a rival, and a large one does not, since two loads would keep turning each other away. Only a partition knows whether an epoch can pay for an item, so one that gets a 429 for its cost leaves its fields for its next try.
