# Two things that a restore does not keep

Both are open. An independent test of the operator's tools found them. Cures were weighed, and none was built. Neither loses a document.

**The reserved aliases of an unfinished index:** `testing/reproducers/restored_unfinished_index_frees_its_aliases.py`. A saved definition has only the aliases that were given, and the end of a fill forgets the reserved ones.
To save both kinds as one would give a partial index its aliases, or else take away those that it had. So they need a place of their own in a backup, in a snapshot and in the coordinator's history, and the end of a fill must tell them apart.

**The lengths of a field that got `"index_options": "docs"` later:** `testing/reproducers/restore_reorders_hits_after_index_options.py`. Such a field goes on counting repeated words, since its lengths must be taken back as they were added.
A restore makes the field with the option, so it scores as the mapping says, and the original does not. To keep the difference would take a hidden parameter in saved mappings.
To refuse the change, as OpenSearch does, would break programs that send their mapping at each start, since `bb576157` did not store the option.
