# A snapshot counted hidden documents

**How it showed.** An independent test took a snapshot during a restore. It stated 5,045 documents, and had 4,001 to restore.

**The cause.** It saves the hidden indexes too, for a log to go on from, and its count had them all.

**The fix.** Its manifest marks them, and the count leaves them out.

**The test.** `a_snapshot_counts_no_document_of_an_index_that_a_restore_still_hides`.

**The cost.** None.
