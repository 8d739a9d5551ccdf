# T: A copy of documents alone undid what clients wrote meanwhile

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/reindex/documents_only_undoes_newer_writes.py`. `import --from --documents-only` put an old document over a client's newer one, and brought
a deleted one back. It gave them versions above the client's, so a replay could not mend them. It exited with 0.

**The cause.** It is meant to replace what the index has, so it met a version conflict by sending the document again without its version. It could not tell what was there before from what had come since.

**The fix.** It notes the cluster's epoch when it begins, and first only creates, as any other copy does. Where that conflicts, it looks the document up, and replaces it only if it is no newer than that epoch, and only
by its `_seq_no`. For that, a restoring bulk takes `if_seq_no` together with an external version. The others are reported as left out. To go by versions alone would have spared no client that lets the cluster number them.

**The test.** `documents_alone_replace_nothing_that_a_client_writes_meanwhile`, at cluster versions 6 and 7, failed without the fix. The script holds.

**What it cost.** A document that the index already has is sent twice, and looked up between. The command needs an upgraded gateway. A deletion has no epoch to look up, so one from up to ten minutes before the copy
keeps its document out too if its version is higher, which is reported.

## Attacked

No overwrite or effective update by a client was lost while nodes were killed or added, nor in a cluster with nodes of the last release. An update that had been a noop did not protect its document from the copy. That was [mended later](t-a-long-copy-undid-deletes.md).

A tester of the fix found that a plain `DELETE` was still undone, with `testing/reproducers/reindex/copy_brings_back_a_plain_delete.py`. The copy looked at epochs only after a conflict, and its create passed any deletion
whose version was not higher. A full copy and a restore did the same where their version was higher.

From cluster version 7, a create with an external version conflicts with any deletion that is remembered. Only these commands can send one. The document is reported as left out, and the command fails.
`a_restore_or_a_copy_brings_back_nothing_that_a_client_deletes_meanwhile` failed without this, and the script holds.

It changes a rule of the partitions, so version 6 needed [another cure](t-a-long-copy-undid-deletes.md#at-version-6). A deletion of an id that was not there keeps its document out too.

At first so did any deletion from up to ten minutes before `--documents-only`, which left an index empty that had just been emptied for it. The conflict now names the deletion's epoch and `_seq_no`, and the copy goes past one
from before it began by giving that `_seq_no` (`a_copy_brings_back_what_was_deleted_before_it_began_and_nothing_that_was_deleted_since`).

A deletion was remembered for ten minutes, so a copy that came to its id later than that [still brought the document back](t-a-long-copy-undid-deletes.md).
