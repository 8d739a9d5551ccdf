# T: A client's delete failed a copy

**How it showed.** Found by a tester of [an earlier fix](t-a-write-during-a-copy-was-never-found.md), with `testing/reproducers/reindex/delete_during_a_copy_fails_it.py`. A client deleted a document that had arrived.
The copy or the restore then said that its index lacked documents, exited with 1, and gave it no aliases.

**The cause.** Both ended by counting the index. That was to catch two documents of the source that had become one, or an index that had been replaced.

**The fix.** Neither can happen any more: the commands replace nothing that they have written, and write by their own alias. So each acknowledgement is of another document, and it is their number that must be that of the source or the backup.
A count that is lower is now only reported.

**The test.** `a_copy_or_a_restore_is_complete_although_a_client_deletes_what_it_has_brought` failed without the fix. It replaces `a_copy_fails_if_the_index_then_has_fewer_documents`, which made its loss by a client's delete,
and so required this bug. The script holds. `a_copy_or_a_restore_that_lacks_a_document_fails_and_gives_no_aliases` requires the rest of what that test did.

**What it cost.** If the cluster itself lost an acknowledged write, these commands would print a note where they used to fail.
