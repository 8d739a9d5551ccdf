# Backups and imports

> **In short.** A backup holds the documents of one pinned epoch, and not files, so it can be restored into a cluster of any size.

**The problem.** A backup must be one epoch of a cluster that goes on writing, fit a cluster of another size, and be quick
enough for tens of millions of documents.

## What to copy

- **Checkpoints,** as a replica copies from its peer. Restoring would be no more than reading files. But they are cut by
  partition and group, so they fit only the same layout and the same data format, and they carry postings and garbage. Not built.
- **Page through a point in time** with `search_after`, as tools for OpenSearch do. It needs no new code in the server. But a
  point in time covers one index and dies with it, and each page is a search of the groups and then a fetch.
- **Scan the partitions under a pin of everything** (chosen). Rows are in the order of their `Seq`s on every replica, so the
  cursor is one number, nodes keep no state, and any gateway or replica can give the next page. That is all the fault
  tolerance there is to it.

For a million listings (265 MB of JSON) on three nodes, paging by `_shard_doc` in tens of thousands took 6.3 s of the nodes'
CPU, and scanning 1.9 s. The scan walks each part's rank words, not its range of `Seq`s: after a month of edits that
range is thousands of times the number of rows.

| A million listings, release build without LTO | Wall | CPU of the command |
| --- | --- | --- |
| `epochal import`, 3 nodes | 25.8 s | 2.5 s |
| `epochal backup`, 118 MB | 3.8 s | 3.0 s |
| `epochal restore --check` | 0.2 s | 0.1 s |
| `epochal restore`, 6 nodes | 26.5 s | 4.1 s |

The machine's load average was over 400, so the wall times are upper bounds. A second backup, of the restored cluster, had
the same lines as the first. Nothing larger has been run. A restore is bound by indexing; a backup by gzip, in one thread for
each partition, up to eight.

## What could make it wrong

- **A short scan.** The groups count each index at the same epoch, and the backup is not finished unless the two agree.
- **A torn or damaged directory.** `SHA256SUMS` is written last. A restore checks everything before it touches the cluster,
  and each file again as it loads it.
- **A mapping that has changed.** A document written while unknown fields were ignored would be refused by a mapping that is
  strict by now, or would add fields to a dynamic one. So a restore loads with `dynamic: false`, and sets the real value last.
- **A field that was mapped after a document was written.** At first all documents were loaded under the last mapping. One
  with `"size": "large"` from before `size` became an integer then stopped the restore, and one with `"size": 3` came back
  searchable, though it had not been. Now a page names the mapping of such a document's own epoch, and a restore takes the index
  through those mappings in order, with a pass over its files for each. Naming every old document's mapping would be simpler,
  but a dynamic index has up to 1,000, so only documents that the last one would read differently do. Ignoring unfit values
  would have cured the failure and not the difference.
- **Versions.** The first draft started them again from 1. A client that numbers its own versions could then have overwritten a
  document with an older one, so they are restored as external versions.

The test holds a backup up after its first pages. Meanwhile it keeps writing, deletes an index and an alias, kills a node, and
waits for the checkpoint to pass the pin; it also drops every fourth page. The restored clusters, of three nodes and of one, must equal
what the writers' own acknowledgements say the collection was at that epoch. With a planted bug, a scan of the newest epoch
instead of the pinned one, the backup refused to finish: it had read 14,708 documents of 10,537.

## Whatever was accepted must restore

A restore uses the same requests as any client. So wherever the cluster can reach a state that no one request may ask for, a backup
was whole and yet useless. A review found two such states, and reading for their like found three more.

| The state | The cure | Not chosen |
| --- | --- | --- |
| A version of 2^63, by an ordinary write after the highest external one | Versions stay at the highest, and a restore lowers those of older backups to it. | Refusing the write: the document could not be edited or deleted in the usual way. Taking larger versions: clients read them as signed. |
| A template that names a `dynamic`, which is taken only if it is the index's | Documents are loaded without templates. These are then set under whichever value they need, and the index's own value last. | Not checking templates, which would move a clear error from the mapping to some later write. |
| More than 1,000 aliases | They are added by the thousand. | One step for all 10,000, which would hold up the coordinator. |
| A template or a filter nested some 120 deep, so that no description of the cluster could be parsed, and no backup made | Definitions are limited to 64 levels. | |
| A document that fits a gateway's limit alone, but not behind half a megabyte of others | It goes alone. | |

`whatever_was_accepted_is_restored` sends random mappings, templates, sources, versions and aliases, with names chosen to collide, and
compares every definition, document and searchable field after a restore. It found the template at once on the old code. On the new,
80 cases of up to 12 indexes passed. One state is left: a document that updates have grown beyond what a small gateway takes in one request needs a larger one to restore it.

## Importing each line once

Batches go in eight lanes, chosen by a hash of the id, and a lane has one batch in flight. Dealing batches to whichever
thread is free would let an earlier line overwrite a later one. Keys are random, and not derived from the batch: two batches
of lines without ids may be alike and both be meant. Retries end after four minutes, well inside a key's ten, and the clock is
read just before each, in case the command was suspended.

Once, by hand, 200,000 lines without ids were imported over HTTPS while three nodes were restarted in turn, the last on an
empty disk. The count was 200,000.
