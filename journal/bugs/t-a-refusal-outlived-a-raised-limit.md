# T: A refusal outlived a raised limit

**How it showed.** Found by a tester of clients, who attacked [an earlier fix](t-a-refusal-was-older-than-its-epoch.md), with `testing/reproducers/mappings/lasting_refusal_outlives_a_raised_limit.py`.
A document with a new field was refused for too many nested objects, at a later `_epoch` than one in which a raised limit had let the same objects in.

**The cause.** A gateway asks no check of a refusal that no new field can mend. This one is mended by a setting.

**The fix.** It is checked at the write's epoch, like [those for too many fields](e40-a-refusal-for-a-limit-was-older-than-its-epoch.md).

**The test.** `a_document_with_too_many_nested_objects_still_has_too_many_at_its_epoch` failed without the fix. The script holds.

**What it cost.** Such a write is aimed again if a change of settings overtakes it.
