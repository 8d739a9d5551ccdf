# A second damaged copy made a salvage lose documents

**How it showed.** An independent test of the operator's tools flipped one bit in each of two copies, whose checkpoints differed. Either alone gave 2,000 documents, and both together 1,925: `testing/reproducers/storage/second_damaged_copy_makes_salvage_lose_documents.py`.

**The cause.** A replay that met damage left out the whole segment, and so set aside every patch of its rows. The other copy knew those rows as dead, and had their successors only in the segment that it had left out itself.

**The fix.** A replay is now given those rows of such a segment that can be read and that the log asks for. They are found by reading the rows, since the terms may be what is damaged. So a flipped bit costs a replay only the rows that it is in.
A document that any replay could not bring to its end is also looked for, by its id, in the later checkpoints. That alone would have kept the documents, but left their last patches set aside.

**The test.** `an_edit_of_a_damaged_row_does_not_cost_its_whole_segment` now also wants every edit, and failed before.

**The cost.** A damaged copy is replayed once more, and read through up to twice more.

## A copy without its manifest

The same test found that such a copy had all documents of the other left out: `damaged_manifest_empties_a_salvage.py`. It opened as an empty store, which could read every seq, and was asked before the damaged segment.
Copies that may never have had a row are now asked last. The test is `a_copy_without_its_manifest_hides_no_row_of_another`.
