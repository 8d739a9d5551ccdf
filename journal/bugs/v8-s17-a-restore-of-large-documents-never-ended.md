# S17: A restore of large documents never ended

An independent test of backups restored twelve documents of 5 MB into nodes of 768 MB. The task stayed at no documents, and never failed.

## The cause

A step sent eight pieces at once, however large. A batch gave up after eight refusals, while its own siblings held the room. Then the whole step began again, with new patience.

## The fix

The pieces on their way are limited to a 64th of the memory, and a step to about 32 MB. A batch that is refused waits for as long as its step has time. A restore whose step has failed for ten minutes ends.

The test is `large_documents_are_restored_into_small_nodes`. On a debug build, those documents are restored in about 38 s, where a client writes them in 34 s.
