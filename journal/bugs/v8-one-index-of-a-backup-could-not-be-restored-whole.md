# One index of a backup could not be restored whole

**How it showed.** An independent test of the operator's tools followed the manual, which had the index made from its definition and its files imported. Documents from before a required `_routing` or a later field were refused, and so was a closed index's definition.

**The cause.** An import is held to the last mapping. Only a restore goes through the earlier ones, which cannot be done once the index has been made.

**The fix.** `--index` and `--as` of `epochal restore` work for a directory as they do for a repository, and the manual says to use them. The tester's script, `restoring_one_index_by_hand_leaves_documents_out.py`, now takes those steps. The old ones do what they did.

**The test.** `one_index_of_a_backup_is_restored_under_another_name_with_documents_that_its_mapping_would_refuse`.

**The cost.** None.
