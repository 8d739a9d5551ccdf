# M10: A failed update or an unused `upsert` chose a field's type

[A later fix](v8-m10-a-write-that-lost-a-race-chose-a-type.md) deals with races, and narrows the exception for `import`.

An independent test of writes sent `{"doc": {"weight": 2}}` for a missing document, and got a 404. The field was a `long` all the same, so the only stored weight, 2.5, was summed as 2.
A 409, an unused `upsert` and the `upsert` of a script did the same.

## The cause

Three places mapped fields: the survey of a request, the reading of patched documents, and the trial of scripts. The first mapped all that a write spelled out, and each had its own guess at what a partition would decide.
[Earlier fixes](t-an-unused-upsert-chose-a-type.md) had each improved one guess.

## The fix

The survey now only notices that a mapping may grow. Then one rehearsal (`gateway/write/rehearsal.rs`) reads the documents, decides the writes in their order with the partitions' own function, and maps what they store.
It knows of conditions, routings, the versions of deletes and earlier items that do not fit.

The document may change before the write's epoch. So from cluster version 9 a write that spells out an unmapped field is guarded, and its partition fails it if it comes to store one. A single write is then rehearsed again,
and an item of a bulk gets a 429. Before version 9 no partition can do that, so the unused sources are still mapped, after the stored one.

To refuse at the gateway what is expected to fail would have needed no format, but would give a 404 an epoch at which the document exists. To have partitions map fields would make them depend on each other within an epoch.

The first version broke `import`, which has fields mapped by writes whose condition fails: it printed `float` and got a `long`. `import_cuts_fractions_behind_half_an_emoji.py` showed that.
Storing and deleting a specimen could leave it behind, and a request for the mapping takes an admin's key. So that one kind of write, an `index` of a new id with an `if_seq_no` of 0, still maps its fields, as it does in OpenSearch.

The test is `a_field_is_mapped_just_if_a_stored_version_has_had_it`, which crosses a hundred pairs of writes with four states of a document. `updates_that_race_for_a_document_have_all_that_they_store_indexed` guards the other side.

## What it cost

A request that spells out an unmapped field reads its documents first, each time if the field is never stored. Other requests pay nothing. A write that loses a race after its rehearsal still leaves its fields behind.

## A first attempt that failed

The rehearsal did not know that a patch which changes nothing is stored all the same while a copy replaces documents. So such a patch was guarded, and got a 429 at every try. `copy_overwrites_a_noop_update.py` showed it.
