# T: A write during a copy or a restore was never found by its new fields

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/reindex/write_during_a_copy_is_never_found.py` and with OpenSearch 3.9. A document with a new field got a 201 while `import --from` ran.
The index was dynamic before and after, but no search of that field found it. `restore` did the same. The tester also saw a client's `"dynamic": "strict"` undone at the end, and a restore call itself unfinished because a client had added a document.

**The cause.** Both commands fill their index under `"dynamic": false`, since their documents may have fields that were ignored when they were written. That held for every writer.

**The fix.** The index's [own alias](e24-a-restore-acted-by-name.md) now says whether its rules are suspended, by `is_write_index`, which meant nothing on it. While they are, a gateway refuses anybody else's unknown field,
and any change that the command would undo. Mapped fields can be written, and fields can be added by `PUT _mapping`. An index that ignores unknown fields anyway is not marked. No format changes, so this holds at cluster version 6 too.

To map the client's field instead was rejected: the documents that are still to come may have that field with values of another type, which their source ignored. They would then be lost, or be searchable in part.

A restore now counts the documents that were acknowledged or that a client had written first, and needs the index to have at least as many.

**The tests.** `a_new_field_that_a_client_writes_during_a_restore_or_a_copy_is_found_or_refused`, `a_restore_or_a_copy_undoes_no_rule_that_a_client_sets_meanwhile` and
`a_restore_or_a_copy_lets_clients_write_what_needs_no_rule_of_the_index` failed without the fix. The script holds.

**What it cost.** Such writes get a 400 until the index is full, and for good if the command is killed and its index kept. Each index takes one more change to the catalog, and each request that writes looks through the aliases.
A gateway of `de33e19` cannot be taught this. If a client deletes a document that has arrived, the count [failed the command](t-a-delete-failed-a-copy.md).

## Attacked

In 166 copies and restores with paused nodes, at cluster versions 6 and 7, every write of a new field was refused or found.

A tester of the fix found that a document written during a restore was never found by a multi-field, with `testing/reproducers/backups/write_during_a_restore_misses_a_multi_field.py`. The index goes through its earlier
mappings, in which the field was known but lacked its multi-field, so nothing was refused.

If any field of an earlier mapping differs from that in the last, the alias now says so, by the last character of its name. Until the index has its last mapping, gateways then refuse all documents but the restore's.
`a_write_during_a_restore_is_found_by_a_later_multi_field_or_refused` failed without this, and the script holds. The cost is a 400 for those writes, for as long as the older documents take to load.
Deletions are taken. Writes to an index that has only gained new fields were too, [until a patch missed one](t-a-patch-during-a-restore-missed-a-later-field.md).

## What is still open

A gateway of `de33e19` gives a 201 for an unknown field that no search then finds. So upgrade all gateways before clients write to an index that is being filled.
`old_gateway_ignores_a_field_during_a_copy.py` shows it if `PREVIOUS` names that build. CI has none, so there it runs only the control.

Only the command could prevent that. Such a gateway cannot be changed, and at version 6 a partition must decide as one of `de33e19` does, by the mapping alone, whoever writes. Two ways were tried by hand, on a cluster with one old gateway:

- **Filling the index under `"dynamic": "strict"`.** The old gateway then refuses the client's field. But the partitions also refuse the command's own document if it has a field that its source ignored, so that is lost.
- **Writing the documents again once the rules are back.** The client's field is then found. But the `_version` and `_seq_no` that the client was told have changed, and fields that the source ignored get mapped too, unless the command remembers every document that it brought.

What is left is to refuse every copy and restore for as long as one old gateway is in the cluster. That was not done, since an upgrade may take as long as its operator likes.
