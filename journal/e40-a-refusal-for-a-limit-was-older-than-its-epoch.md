# E40: A refusal for a limit was older than its epoch

**How it showed.** Suspected by a tester of [the fix for other refusals](t-a-refusal-was-older-than-its-epoch.md), and then seen in the simulation. A document with an object of a thousand keys was refused for too many fields in epoch 18,
though the object had been mapped as disabled meanwhile, and the same document was taken in epoch 17.

**The cause.** Such a refusal gave no `Grounds`, as if a mapping that grows could only have less room.

**The fix.** It gives them, so the coordinator turns its batch away if the mapping has changed since, and the gateway looks again.

**The test.** `a_document_with_too_many_fields_still_has_too_many_at_its_epoch` failed without the fix.

**What it cost.** As for a document whose fault lies in its new fields: its batch is staged again if the mapping grows meanwhile, and may get a 503 if that happens at every try. A full mapping cannot grow. It holds from version 7 on.

**What is not checked again.** The cluster's room for mappings and for indexes, which deleting another index frees. Like a 429, that refusal tells what there was room for at a moment of the request, and nothing about the write's own index.
