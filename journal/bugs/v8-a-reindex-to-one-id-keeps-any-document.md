# A reindex to one id keeps any of the documents

**How it showed.** An independent test of clients gave 900 events ten ids by a script. OpenSearch, with one shard, kept the last event of each, and we kept earlier ones.

**The cause.** The items of a bulk go to several partitions, which number their versions apart. Their order in the request is stored nowhere.

**The fix.** None is possible for stored documents. OpenSearch does not promise that order, and loses it with several shards or after a merge. It is now listed among the differences in docs/compatibility.md.

**A second opinion** agreed. When the events of each id came in different bulks, the last one was kept for all ten ids, with pages of 7 and of 1,000. So only the order inside one epoch is lost, and the source keeps every document.
OpenSearch with four shards listed one bulk by `_doc` as 8, 7, 0, 3, 12. To keep that order would take a new stored format.

**The test.** None.

**What it cost.** Nothing.
