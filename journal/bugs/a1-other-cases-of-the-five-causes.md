# A1 to A18: A search for other cases of their causes

Somebody who wrote none of the fixes looked for other victims of the five causes of lost data, and of the first cause of wrong answers. What is said to have been tried was run on real processes of `a14b2f4`.

| Cause | Read | Tried | Found |
| --- | --- | --- | --- |
| A name for an identity | Targets, pins and scrolls, requests by a query, mappings, settings, aliases, receipts, reissues, backup, restore and import | Names that change hands during each request by a query, and during a restore | [A restore took a client's index for its own, and replaced its writes](a1-a-restore-took-a-clients-index-for-its-own.md). Reissues go by name too, which harms nothing: clients cannot see one, and what it was for is proved by number |
| A peer that is believed | Introductions, the answering side of calls, reports and their quorum, relays, renewals, and the commands' clients | Names that move or swap under slow name servers; a stranger among a command's gateways | [Orders, and a gateway that had yet to join](a13-an-order-went-to-another-cluster.md) |
| Input that changes | URLs, bulk lines, gzip, merging, scripts, scroll ids, and the loader | Six kinds of encoded body; 24 odd documents and actions; over 100 odd queries as `_delete_by_query`, each against OpenSearch's matches | Nothing. Where a deletion differed it was refused, or matched exactly a number that OpenSearch rounds to a double, or was one that OpenSearch refuses. And `wildcard: ""` matches an empty keyword only here |
| A limit that refuses later | Costs and their precedents, the growth of mappings, names, and scroll ids | Deleting after `nested_objects.limit` was lowered; a backup and a restore of odd names of indexes, aliases and templates, and with a `max_result_window` of 1 | Nothing |
| The last copy | Where files are removed was listed. Of those, the dismissal of replicas, the staging log and the backup's files were read, and the store's and the logs' were not | Damage and removal of one node together | Nothing |
| Now, and not the epoch | `Reader`, the catalog's history, and how a write is aimed | 142 searches of all kinds under a pit, again after writes that brought new words, fields and second values, after a regrouping, a repartitioning and a restart; 118 of them against a new index with the same live documents; fields that were mapped after a document was written | No search differed. But a write was aimed by an older mapping: [one case](b5-a-write-missed-what-its-mapping-had-just-got.md) and [another](b5-a-patch-left-an-ignored-field-unmapped.md) are fixed |

A second search, by somebody else again, went into the parts that the first had left out. It was short, and found nothing.

| Part | Read | Tried |
| --- | --- | --- |
| The store | Each place that removes or replaces a file: the scrub, the end of a merge, and retiring and loading a checkpoint | Nothing |
| Consensus | Saving and trimming the log, recovery, and what is read of a damaged log | Nothing |
| `salvage` | How it names indexes, tells clusters apart, and writes what it sets aside | One directory of three, after an index was made anew under its name and another's name had passed to an alias, with odd ids, routings, versions and sources. All came back the same |

Neither search read the formats of segments and memtables, or how a salvage replays a partition.
