# A8: A restore into many groups took small nodes past their memory

**How it showed.** One document of 350,000 keywords and a million numbers was restored into 32 groups, on three nodes of 768M: `testing/reproducers/backups/restore_passes_memory.py`. It had been
[a known cost](a8-what-was-accepted-was-later-refused.md) of letting such a document be restored at all. Each node took 2 GB, and 2.5 GB for a patch of it.

**The cause.** Every group's row has all of a document's covered values. They take 7 MB in a feed, and some 32 MB as columns. A node held them once for each of its groups, at every step:

| Step | What was held 32 times | A node's memory, from a run |
| --- | --- | --- |
| The partition derives the epoch | The columns in each group's writer | 1.15 GB |
| The groups fetch, log and apply it | The feed, a few copies of the record, and the columns in the memtable | 2.0 GB |
| Until the horizon passes it | The feed and the memtable | 1.3 GB |
| All groups flush at once | Those, and the keywords as they are sorted | 1.8 GB |

**The options.** The groups could apply the epoch one after another, and flush in between. But a memtable is flushed only once the horizon has passed it, and the horizon waits for all groups.
To refuse the document would break the promise that whatever was accepted can be restored.

**The fix.**

- A version whose rows cost more than any new document may ([now a quarter of that](#attacked)) has a *wide row*. Its covered values are written once, and every group's feed lists those same bytes after its own changes (`store/changes/`).
- A node's stores decode it once between them (`store/commons.rs`). Each gives the row a memtable to itself, which has those shared columns.
- Only one of a node's groups has a large record in hand at a time (`replica/keeper/large.rs`), whether it comes from a partition, a peer's log or its own. A record is large if one for each group would take a sixteenth of `--memory`.
  A relay leaves those to its groups.
- Of the flushes that are large for their store, a node runs two at a time, and likewise of the merges.
- With all that, 120 groups still took 1.3 GB for a moment: each scrubbed its log, a whole file at a time, in the same instant. Scrubs and the opening of logs now share 64 MB (`Host::background_reading`).

| Restored into three nodes of 768M, and then patched | Groups | The most that a node took | With a restart just after |
| --- | --- | --- | --- |
| 350,000 keywords and a million numbers | 32 | 294 MB | 349 MB |
| The same | 120 | 412 MB | 412 MB |
| 60,000 keywords of 245 bytes | 32 | 283 MB | 380 MB |
| 4 million doubles, which make a record of 40 MB | 32 | 509 MB | 689 MB |

Each is one run of a debug build, with all nodes on four cores.

**The tests.** `a_document_that_is_restored_into_many_groups_leaves_small_nodes_within_their_memory` failed without the fix, at 1,304 MB, and the script holds. The store is compared with its model in
`every_snapshot_agrees_with_the_model_where_some_rows_are_wide`, and `groups_take_turns_at_a_large_record_wherever_it_comes_from` has a relay, a restart and a node that was down.

**What it cost.** A second layout of changes, a rule, and a field in two requests, all from cluster version 7. A large record takes one more round trip, and a node's groups get theirs one after another, for which all writes wait:
the first document took 12 s to restore, where a release build had taken 18 s, and the last 19 s. Each wide row makes up to two more segments in each group. The disks still hold a copy for each.

## What is still open

A document that is too large for a node *once* is not helped. One of 10 million postings, which only larger nodes would have let grow so, takes nodes of 768M past that when it is restored:
`testing/reproducers/backups/outgrown_restore_passes_memory.py`. Nothing there is held twice that could be shared, and its postings [cannot be made over several epochs](a8-what-was-accepted-was-later-refused.md#later-fields-that-multiply-a-document) without another store.

## Attacked

A tester of this fix found that documents just too cheap to be wide rows still took a node of 768M to 850 to 970 MB, when it catches up on sixteen of them in 32 groups (`nearly_wide_rows_pass_memory.py`).
Each store has its own columns for them, and is held back only once it has three generations to flush, however large those are.

To hold a store back one large generation sooner was tried, and was not enough. A row is now wide from a quarter of that cost on. Each line is one run of a debug build, on a busy machine:

| | Documents | The nodes that stayed up | The one that caught up | The writes took |
| --- | --- | --: | --: | --: |
| Before | 16 of 360,000 numbers | 601 MB | 881 MB | 51 s |
| Held back sooner | The same | 584 MB | 805 MB | 57 s |
| The lower threshold | The same | 258 MB | 321 MB | 45 s |
| The lower threshold | 48 of 80,000, which are just below it | 363 MB | 549 MB | 119 s |

`the_values_of_a_document_of_half_the_limit_are_made_once_for_all_groups` fails with the old threshold, as [a second reader](../testing/bugs-found.md#from-8964f84-to-5cb3f23) saw, and the script holds. The cost is up to two more segments in each group for each such document, from cluster version 7.

Wide documents were restored, edited and deleted among small ones through kills, freezes, emptied disks, moves, a regrouping and the end of an upgrade from `de33e19`, and 6,000 searches were compared with a cluster of one group; nothing was lost, wrong or stuck.

## A refusal was weighed

A restore could be held to what its gateway's memory grants, as an edit is, and give a 400 that names `--memory`. That was not built. A price counts work as well as memory, so it would also refuse documents that fit,
such as that of `an_outgrown_document_is_filled_by_a_query_and_restored_into_smaller_nodes`. And a small cluster that has borne such a document could then not restore its own backup.

## Where the memory goes

On nine nodes of 768M with six groups, a release build of `dd2593c4` restored that document of 10 million postings once. The nodes that had only two groups took 198 to 312 MB, and those that had its partition too took 671 to 754 MB.
So the partition takes about 450 MB, and a third of the groups up to 300. On three nodes both would have to shrink by over half, and no cure was found for that. More nodes help, as larger ones do.
