# A8: What was accepted was later refused

**How it showed.** Whole backups could not be restored: of an index with n-grams, into more groups, after a mapping had grown wide, or with a document beyond a small
gateway's limit on a body. A deeply nested template stopped every backup. Growth also made a document uneditable. See
`testing/reproducers/backups/backup_of_ngram_index_cannot_be_restored.py`, `testing/reproducers/overload/growth_makes_documents_too_costly.py`, `testing/reproducers/backups/accepted_writes_spoil_backups.py`,
`testing/reproducers/backups/accepted_contents_defeat_backup_or_restore.py` and `testing/reproducers/backups/restore_refuses_grown_document.py`.

**The cause.** A document's price rises with the groups and the fields, and its limit does not. The loader took "send smaller bulks" for a bad document. The backup
parsed templates inside its own levels of JSON, and showed a `null_value` through a double.

**The fix.** Pricing every document as if for one group would have let anybody have megabytes of values copied to 200. So the limit stays for what a client adds, and:

- An edit that is over it is judged again, without what the old version's price has risen by. The row keeps the cost so judged, so a series of edits gains nothing.
  The work beyond the limit is taken from the request and the reserve afterwards, so an epoch holds few such edits.
- A large source finds its fields in a table, so the width of a mapping no longer multiplies its work, and is left out of that second judgement.
- The loader sends again, in smaller bulks, what was too much for one. `restore` sends a document that is still refused to `/_epochal/restore`, which needs `admin`, takes
  16 MB on any node, and marks the write as from a backup. So does `import`, for a file that lies in a backup. An index that falls short no longer leaves the later ones empty.
- A restore may make as many indexes as an upgraded cluster can have kept, and not only 1,500. The last lines of
  `in_a_cluster_that_is_full_of_indexes_only_the_writes_to_new_ones_fail` test that.
- A backup names a document's own mapping if the last would make it much dearer. It carries templates as text, and a `definition` that `PUT` takes.

**The tests.** `whatever_was_accepted_is_restored` now has n-grams, templates and large documents, and restores from one group into 32. Beside it in `restorable.rs` are
`documents_that_are_too_much_work_for_one_bulk_are_restored_and_imported`, `a_document_is_restored_into_more_groups_and_smaller_nodes_than_would_take_it_and_stays_editable`,
`a_document_is_restored_although_its_mapping_has_grown_wide` and `the_deepest_template_and_the_largest_null_value_are_restored`. The partition has
`more_groups_leave_a_document_editable_and_restorable_but_give_it_no_more_room` and `a_wider_mapping_leaves_a_document_editable`.

**What it cost.** A rule for applying an epoch and a field in a write, both from cluster version 7. An edit that is over the limit reads its document up to three times, and one
in a much larger cluster holds its epoch for as long as its values take to copy. A restore may take a gateway about 80 MB past its accounts.
Nor does `--memory` hold for the worst: 350,000 keywords and 1.5 million numbers, from one group into 32 on three nodes of 1G, were restored and patched, but each node's resident memory reached 2.4 GB. That has [since been fixed](a8-a-restore-into-many-groups-passed-memory.md).

## Attacked

Backups went from the last release's command and cluster into this build, and from this build's command out of and into a cluster of the last release, with templates, 999 fields, 15,000 nested objects and odd settings.

- The last release saved a `null_value` at the end of a long's range as a double beyond it, and that backup could not be restored. `restore` now takes the nearest long
  (`a_null_value_that_an_earlier_release_rounded_out_of_its_range_is_restored`).
- A patch was refused after dozens of multi-fields. That is fixed below.

`restorable.rs` leaves `number_of_replicas` out of its comparison. That is right: it tells how many copies a cluster keeps, and the test now restores from one node into three.

## Later fields that multiply a document

**How it showed.** A text of 400,000 words gained 24 multi-fields, and a patch of one number beside it got a 400: `testing/reproducers/writes/multi_fields_make_a_document_unpatchable.py`.
The first fix made such an edit without the later fields. That was a wrong answer, since they did not find a document that had been acknowledged after they were mapped, and
an edit of the text itself or an `_update_by_query` was still refused: `testing/reproducers/mappings/edit_leaves_later_fields_empty.py`.

**The cause.** An edit indexes the whole document by the present mapping, and reading one could cost only twice the limit. Some bound must stay: with 999 multi-fields
the patch would make 400 million postings, which no node can hold. But this one was far below what a node can bear. What the later fields added to the groups' rows had no bound at all.

**The options.** A version's postings cannot be made over several epochs without another store, since lists grow only at their ends and segments hold ranges of seqs. Sharing the postings
of multi-fields helps only those that are defined alike, and their counts for BM25 still differ. Refusing the change of the mapping needs a look at every document, and races with writes.

**The fix.** No field is ever left out. A document that has come to cost over 640 million is *outgrown*, and its row says so.

- It is written only under the grant that a single write gets at its second try, of which the coordinator lets one be under way. So the cluster has one such in hand at a time, be it an edit, a reissue or a deletion.
- That grant says what it may cost, by the gateway's `--memory`, and at most 4,000 million. Beyond that the edit gets a 400 that names the cause and the cure.
- What the cluster has indexed already is always allowed, with a sixteenth more. So no regrouping, and no restore into smaller nodes, makes a document uneditable.
- The table that finds a source's repeated terms is emptied between large fields. It took half a gigabyte, and a third of the time.

**The tests.** `an_edit_of_an_outgrown_document_is_found_by_every_field` and `an_outgrown_document_is_filled_by_a_query_and_restored_into_smaller_nodes` both failed before. The partition has
`an_outgrown_document_is_written_only_alone_and_within_the_memory_of_the_nodes` and `any_number_of_groups_leave_a_document_editable_but_later_fields_may_not_multiply_that`.
The four tests of leaving fields out went with it. Both reproducers hold. On three processes, two routed documents with nested objects and 200 later fields of three analyzers were also patched under a key, filled by a query,
reindexed, backed up, regrouped, deleted and restored, with a restart in between. The last field found them at each step, and their deletion left no count behind.

**What it cost.** A field in a grant and a rule, from version 7. The list of fields has gone from rows, `Document` and backups. Every write waits while an outgrown document is applied. With three nodes on
four cores of an overloaded machine, an edit of 4 million postings held other writes for 2 s, and its nodes took 0.8 GB. One of 10 million took 12 to 25 s and 2.1 GB, and other writes got a 504 meanwhile.
Three such in a row took 4.1 GB of the 8 that were allowed. Leaving the fields out had held other writes for 3 to 5 s there. An edit that the nodes cannot bear is refused, where it was applied in part.
A new document that is too costly in the fields that it had anyway may leave its new ones mapped.

### Attacked

That fix brought two bugs: [a client could repeat the wait](a8-outgrown-edits-took-most-of-the-time.md), and [take a node past its memory](a8-later-fields-times-groups-passed-memory.md).

Three documents of 20,000 words were written by `de33e19` and given 150 multi-fields. At version 6 both builds refused their patch, and this one deleted one. After the upgrade, with nodes of 8G, 2G and 768M, the smallest
gateway refused a patch, the largest made it, and then the smallest did too. The replicas logged no difference, since the bound goes through the log. The index was regrouped, and a backup restored into nodes of 768M,
where that document was patched and deleted. One that had never been indexed in the later fields was restored, but its patch got the 400 there. `testing/reproducers/regrouping/large_document_stalls_regrouping_under_writes.py` holds.
