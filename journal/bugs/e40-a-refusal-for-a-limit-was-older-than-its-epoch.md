# E40: A refusal for a limit was older than its epoch

**How it showed.** Suspected by a tester of [the fix for other refusals](t-a-refusal-was-older-than-its-epoch.md), and then seen in the simulation. A document with an object of a thousand keys was refused for too many fields in epoch 18,
though the object had been mapped as disabled meanwhile, and the same document was taken in epoch 17.

**The cause.** Such a refusal gave no `Grounds`, as if a mapping that grows could only have less room.

**The fix.** It gives them, so the coordinator turns its batch away if the index has since got other rules or settings, a disabled or flat object, or one with a rule of its own, and the gateway looks again.

**The test.** `a_document_with_too_many_fields_still_has_too_many_at_its_epoch` failed without the fix.

**What it cost.** Its batch is staged again if such a change overtakes it, and `Grounds` has one more field. It holds from version 7 on.

**What is not checked again.** The cluster's room for mappings and for indexes, which deleting another index frees. Like a 429, that refusal tells what there was room for at a moment of the request, and nothing about the write's own index.
Nor is a document judged again that would just fit because a string of its own has meanwhile been mapped without the usual multi-field, or an object as a place.

## Attacked

At first any new field turned the batch away. A tester of the fix found that one such document then starved its bulk while others added fields, with `testing/reproducers/overload/too_many_fields_starve_a_bulk.py`.
`a_document_over_a_limit_is_refused_though_its_mapping_keeps_growing` failed until only the changes above counted. The script holds.
A second tester found that flat objects had been left out of those (`limit_refusal_outlives_a_flat_object.py`). The first test now has them too, and failed until they counted.

## Flat objects

Two testers found that the bulk still starved while others kept bringing flat or disabled objects, as a dynamic template can (`flat_objects_starve_a_bulk.py`).
Grounds that name the document's paths would have changed the log. The leader already has changes of rules wait for a batch that they have turned away twice (`coordinator/server/precedence.rs`), and now does
the same with those objects. `a_document_over_a_limit_is_refused_though_others_keep_bringing_flat_objects`, which was expected to fail, passes.
