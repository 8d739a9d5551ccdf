# T: A copy of documents alone undid what clients wrote meanwhile

**How it showed.** Found by a tester of clients and of switching, with `tools/reproducers/documents_only_undoes_newer_writes.py`. `import --from --documents-only` put an old document over a client's newer one, and brought
a deleted one back. It gave them versions above the client's, so a replay could not mend them. It exited with 0.

**The cause.** It is meant to replace what the index has, so it met a version conflict by sending the document again without its version. It could not tell what was there before from what had come since.

**The fix.** It notes the cluster's epoch when it begins, and first only creates, as any other copy does. Where that conflicts, it looks the document up, and replaces it only if it is no newer than that epoch, and only
by its `_seq_no`. For that, a restoring bulk takes `if_seq_no` together with an external version. The others are reported as left out. To go by versions alone would have spared no client that lets the cluster number them.

**The test.** `documents_alone_replace_nothing_that_a_client_writes_meanwhile`, at cluster versions 6 and 7, failed without the fix. The script holds.

**What it cost.** A document that the index already has is sent twice, and looked up between. The command needs an upgraded gateway. A deletion has no epoch to look up, so one from up to ten minutes before the copy
keeps its document out too if its version is higher, which is reported.
