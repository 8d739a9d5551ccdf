# E16: `_reindex` refused a document that had grown

**How it showed.** A document with 32,000 keywords is accepted by one group, and stays editable in 32. There, `_reindex` into an index with the same mapping got a 400.

**The cause.** The copy was judged as a new document, at the price that 32 groups make of it.

**The fix.** A copy that is too costly is sent again, with a list of the fields that both indexes define alike (`Provenance::Copy`). Whatever those cost beyond 15/16 of the
limit is waived, which leaves a sixteenth for the fields that differ. A destination that makes much more of the document than its source did still refuses it, and so does one
in which reading it costs over twice the limit.

**The test.** `a_document_that_more_groups_have_made_costly_is_reindexed_but_not_into_costlier_fields`.

**What it cost.** A field in a write, from cluster version 7, and a second try for each such document. A chain of copies, each into a further field, can add a sixteenth of the limit at every step.

## Attacked

A routed document that was too costly for a new one was copied among small ones: with an `Idempotency-Key` twice, over itself, with `op_type: create`, external versions and `max_docs`,
through an alias, and into an index that a template made. Each copy had every document once, and its counts were right.

## A restore passed `--memory`

This [has since been fixed](a8-a-restore-into-many-groups-passed-memory.md). What follows is from before that.

`testing/reproducers/backups/restore_passes_memory.py`. Every group that has one of a document's terms gets all of its covered values, in one epoch. For the costliest document that one group
takes, restored into 32 on three nodes, that is more than a small node may hold. No fix was tried. Refusing it would lose a document of a backup, and a smaller batch does not help, since it goes alone.
Pacing does not help either. Going by the layouts, that document's row takes about 32 MB in each group's memtable, for six seconds, as much again while the partition writes it, and 7 MB in each feed.
So with 32 groups on a node, the memtables alone, or the writers alone, are over the budget. The cure to try is one copy of a row's values for all the groups of a node, in writers, feeds and memtables at once. Until then, restore into fewer groups or larger nodes.
