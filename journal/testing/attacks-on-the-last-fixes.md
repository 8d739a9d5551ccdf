# Attacks on the last fixes

Each fix after `8964f84d` was given to a tester who had written none of it. This is what they reported, in order. What they found was then fixed, undone or listed as open, as each entry says.

| Entry | What was tried, and what came of it then |
| --- | --- |
| [t-half-an-emoji-is-refused](../bugs/t-half-an-emoji-is-refused.md) | Random texts with halves gave the same answers as with U+FFFD in 900 searches, and came whole through patches, a scroll, imports, a reindex, a copy, a backup, a salvage and an upgrade from de33e19 under kills. But such a document that is on its way as the upgrade is finished gets a 201 and is never found by its new fields. |
| [b10-reissue-changed-random-scores](../bugs/b10-reissue-changed-random-scores.md) | After reissues by de33e19 and by a mixed cluster, seeded scores and ties stayed the same from version 7 on, through split terms, a regrouping that the finish interrupted, repartitionings, a replaced node and restarts. Nothing was found. |
| [b9-paging-by-doc-missed-documents](../bugs/b9-paging-by-doc-missed-documents.md) | The order of ties, with and without a sort, stayed the same in some 1,500 looks while documents that version 6 had reissued were reissued again at version 7. Nothing was found. |
| [t-a-late-order-removed-a-new-node](../bugs/t-a-late-order-removed-a-new-node.md) | At version 6, 114 pairs of orders were given while members were frozen, woken and killed, with old and new gateways and with one old member. None was undone, where the build before undid 6 of 22. |
| [e40-a-refusal-for-a-limit-was-older-than-its-epoch](../bugs/e40-a-refusal-for-a-limit-was-older-than-its-epoch.md) | One document with too many fields starved its bulk of 20,000 while another client added ten fields a second: a 503, and then 429s as the staged copies filled the replicas' memory. The build before took every such bulk, and bulks of 5,000 beside five fields a second get through. |
| [t-default-search-was-passed-over](../bugs/t-default-search-was-passed-over.md) | Nine kinds of field under five sets of default analyzers were compared with OpenSearch 3.9, made directly and copied, and agreed but for `default_search_quoted`, which is taken and ignored. In an index of de33e19, old and new gateways answer differently at one epoch, and a scroll that meets both ends early. |
| [t-a-list-in-one-string-was-one-word](../bugs/t-a-list-in-one-string-was-one-word.md) | Some fifty lists in one string agreed with OpenSearch 3.9, but for odd spaces around an item, and the indexes and templates of de33e19 kept their meaning through an upgrade and a restore. Such an index now refuses a `PUT _settings` of its own analysis, and a copy of it has its lists cut. |
| [t-a-copy-read-a-lagging-replica](../bugs/t-a-copy-read-a-lagging-replica.md) | An index that replicates segments was copied whole from one node of OpenSearch 3.9. Replicas that lag were not tried. |
| [t-a-patch-during-a-restore-missed-a-later-field](../bugs/t-a-patch-during-a-restore-missed-a-later-field.md) | Patches, nulls and updates by a query ran beside three restores with earlier mappings, at versions 6 and 7 and with a killed node. A patch still misses its document's unknown fields if an earlier item of its bulk names that document and gets a 409; all else was found or refused. |
| [d15-one-more-byte-defeated-cancelling](../bugs/d15-one-more-byte-defeated-cancelling.md) | A mapping, a HEAD of an index, a table, a list of aliases and a count each got their 429 after some 7 s behind a jam, and the opening of a point in time did not. Nothing was found. |
| [e36-a-second-import-cut-a-fraction-off](../bugs/e36-a-second-import-cut-a-fraction-off.md) | Some twenty spellings were imported into a long, and one by aliases and under templates; no row was taken for an action. A fraction is still cut off if its cell has a space around it, if it is in the id's column, or if a dynamic template makes a long of a column that begins empty. |
| [e35-a-pattern-passed-for-a-whole-index](../bugs/e35-a-pattern-passed-for-a-whole-index.md) | Fourteen names, patterns, lists and exclusions were copied from OpenSearch 3.9, with a hidden alias among them. Each gave the whole index or was refused. |
| [e37-add-reused-what-a-removal-had-left](../bugs/e37-add-reused-what-a-removal-had-left.md) | A removal was killed five times, before and after it wrote the list of nodes, and each next `cluster add` joined, under another name where data was left. Nothing was found. |
| [t-an-outdated-order-was-repeated-without-a-pause](../bugs/t-an-outdated-order-was-repeated-without-a-pause.md) | Twelve `nodes set` ran at once through three gateways, 492 in all at version 7, and each succeeded, no round taking over 2.3 s. A gateway that stays behind was not tried. |
| [t-a-long-copy-undid-deletes](../bugs/t-a-long-copy-undid-deletes.md) | No delete, write or noop of a client was undone by a restore or a copy, at versions 6 and 7, beside nodes of the last release, through kills, wipes, repartitioning, a salvage and the finishing of an upgrade, nor by a copy that came to its ids after eleven minutes; the lease was tried only in a build that had it shortened, where it held. At version 6, a patch between a document's two writes left it at version 2 for good, and made a copy fail for it. Once that was mended, no patch was lost or lowered a version, though one document that three clients patched without pause was reported as unnumbered. |
| [t-a-delete-failed-a-copy](../bugs/t-a-delete-failed-a-copy.md) | Without clients, restores and copies of up to 40,000 documents brought each with its version, routing and source at both versions, and at version 6 also while nodes failed. At version 6 a patch between a document's two writes counted it as left out, which has been mended. |
| [t-documents-only-followed-a-name](../bugs/t-documents-only-followed-a-name.md) | Copies by a write alias, by names that need escaping, and by names of several indexes wrote to the one index meant or failed, and left no alias behind. A `write` key gets a plain refusal. |
| [t-a-patch-during-a-restore-missed-a-later-field](../bugs/t-a-patch-during-a-restore-missed-a-later-field.md) | Four clients patched documents with an unknown field while a copy brought them at version 7, and each patch that was taken was found by that field. Of twenty shapes of document, the partition refused no patch that its gateway would have taken. |
| [t-a-restore-crawled-beside-writers](../bugs/t-a-restore-crawled-beside-writers.md) | Restores beside clients that rewrote and deleted their documents ended within seconds at both versions, with every other document whole. Documents near the limits of cost and size still came back with their versions at version 6. |
| [t-a-write-by-an-alias-failed-a-restore](../bugs/t-a-write-by-an-alias-failed-a-restore.md) | With 2,100 aliases, one of them shared and two taken by clients' writes, a restore left out just those two at both versions. A copy did likewise, also for a name that begins with a dot. |
| [t-a-backup-by-an-old-gateway-laundered-an-index](../bugs/t-a-backup-by-an-old-gateway-laundered-an-index.md) | Its script held with nodes of the last release, and backups of finished indexes in such a cluster were restored as finished. Nothing else was tried. |
| [e38-a-long-row-was-spelt-out-for-each-term](../bugs/e38-a-long-row-was-spelt-out-for-each-term.md) | About 7,900 random searches with many terms, on documents of up to 2,500 keywords that were being rewritten and deleted, were compared with a model. Their hits, totals and aggregations all agreed. |
| [t-a-range-of-a-scaled-float-was-not-rounded](../bugs/t-a-range-of-a-scaled-float-was-not-rounded.md) | Ranges and terms with negative, halfway and huge bounds, also in query strings, nested objects and fields that are not indexed, agreed with a model of the rounding. Equal max_docs in the URL and the body were taken, and different or malformed ones refused. |
| [t-a-retried-reindex-met-its-own-destination](../bugs/t-a-retried-reindex-met-its-own-destination.md) | Overlapping keyed attempts at 169 copies, through kills and pauses, wrote each document once and left no point in time open. A retry whose query is nested or geo is still refused for the destination's empty mapping, which is open. |
| [e36-a-second-import-cut-a-fraction-off](../bugs/e36-a-second-import-cut-a-fraction-off.md) | Of some fifteen more shapes of file and mapping, a first cell such as n/a let a template's long cut the later fractions off, which is now fixed. A number with more digits than a double holds, such as 9007199254740993.5, is still taken for a whole one. |
| [t-a-routed-update-hid-a-document](../bugs/t-a-routed-update-hid-a-document.md) | A thousand random writes with and without a routing agreed with a model through restarts. Routed patches during an upgrade from de33e19 changed their rule at one epoch, and read the same with any one node down. |
| [t-a-refusal-outlived-a-raised-limit](../bugs/t-a-refusal-outlived-a-raised-limit.md) | Its script still held after the check of limits had been narrowed. |
| [e40-a-refusal-for-a-limit-was-older-than-its-epoch](../bugs/e40-a-refusal-for-a-limit-was-older-than-its-epoch.md) | The narrowed check had left out flat objects, which is now fixed. A large bulk with a document of too many fields can still time out while a dynamic template maps ten other disabled objects a second. |
| [a8-a-restore-into-many-groups-passed-memory](../bugs/a8-a-restore-into-many-groups-passed-memory.md) | Documents on both sides of the lower threshold were written, patched and deleted through kills, pauses, emptied disks, an upgrade from de33e19 and a regrouping. About 1,500 searches, some under points in time, agreed with a model, and the nodes that were watched kept within their memory. |
| [t-default-search-was-passed-over](../bugs/t-default-search-was-passed-over.md) | Indexes kept their analyzers through an upgrade and a restore, but restored templates did not, which is now fixed. During an upgrade, old gateways group a new field otherwise in cross_fields, and under an old template with default_search_quoted a PUT of an index is refused. |
| [t-a-long-copy-undid-deletes](../bugs/t-a-long-copy-undid-deletes.md) | In 28 restores at version 6, each beside three clients that patched and deleted and with a node killed, no patch was lost, no document came back, and none was left with a lower version. |
| [t-half-an-emoji-is-refused](../bugs/t-half-an-emoji-is-refused.md) | Writes, patches, upserts and bulks with half an emoji were compared at de33e19, in a mixed cluster and at versions 6 and 7, and sent as the upgrade was finished; plain patches and upserts then missed no field. A patch behind a conflict did until that was fixed too, and at version 6 an update is now refused if its unused part has a half and a new field. |
| [t-a-long-copy-undid-deletes](../bugs/t-a-long-copy-undid-deletes.md) | Restores at version 6 beside patches and deletes lost nothing and kept their versions while nodes were killed or paused. But the renumbering gave a replayed older external write the backup's version for good, and one document that many clients patched failed a restore, so it was undone. |
| [e36-a-second-import-cut-a-fraction-off](../bugs/e36-a-second-import-cut-a-fraction-off.md) | Seventeen files with bad, blank, huge or late cells were imported under various dynamic templates, and no `long` cut a fraction off. An `integer` from a template still does, which the promise does not cover. |
| [t-a-patch-during-a-restore-missed-a-later-field](../bugs/t-a-patch-during-a-restore-missed-a-later-field.md) | Eighteen kinds of update, alone and behind failed writes, were sent into a paused restore at versions 6 and 7, and none that would miss a field was taken. Outside a restore, a patch behind a conflict was still taken although its document could not be mapped; with that fixed, sound bulks that replace a document and patch it still pass. |
| [t-default-search-was-passed-over](../bugs/t-default-search-was-passed-over.md) | Templates of de33e19, of both kinds, were taken through an upgrade, a backup and a restore. One whose synonyms were a single string lost them in silence until that was fixed; the others gave the same hits, except that a list of stop words in one string is now cut. |
| [e40-a-refusal-for-a-limit-was-older-than-its-epoch](../bugs/e40-a-refusal-for-a-limit-was-older-than-its-epoch.md) | The script for flat objects holds. But while a dynamic template kept mapping other flat objects, a large bulk with one document of too many fields was starved again. |
| [b5-a-patch-left-an-ignored-field-unmapped](../bugs/b5-a-patch-left-an-ignored-field-unmapped.md) | 768 sequences of writes before a patch were sent in a bulk and step by step, at versions 6 and 7 and beside nodes of de33e19, and conditional ones were also retried with a node frozen or killed. No conflict let a patch pass and no sound bulk was refused, but a patch is still taken without its fields behind an earlier patch that fails for a bad value. |
| [t-a-list-in-one-string-was-one-word](../bugs/t-a-list-in-one-string-was-one-word.md) | Indexes and both kinds of template of de33e19, with four forms of synonyms, kept their hits through an upgrade and restores of old and new backups. `import --from` now refuses an old index whose synonyms are one string with a comma, where it lost them in silence; it still cuts such an index's stop words, which changes the copy's hits. |
| [t-a-long-copy-undid-deletes](../bugs/t-a-long-copy-undid-deletes.md) | With the renumbering undone, restores at version 6 beside patches and deletes, with a node killed, lost no patch, undid no delete and gave every untouched document its version. About a tenth of the patched documents kept a low version, which is the known issue. |
| [t-four-corners](../bugs/t-four-corners.md) | 140 queries, 54 mappings with `copy_to` and over 150 alias requests were compared with OpenSearch 3.9, and old templates and indexes were taken through an upgrade and a restore; a `copy_to` that names the nested object itself, a pattern with `must_exist` that fits a removed alias, and a CSV fraction of over 15 digits with an exponent are still taken. During an upgrade from de33e19, old and new gateways answer the changed `exists` differently under one point in time, and a scroll of it that meets both ends early with a 200. |
