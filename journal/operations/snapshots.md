# Incremental snapshots, and a restore to any epoch

## The problem

A backup was always whole, and went to a local folder: after one edit, the next was as large as the first. The aim was that after 1% of the documents have changed, the next snapshot adds at most 5%.

## What to share between snapshots

Only the last option was built, so the others' numbers are arithmetic.

| Option | After 1% of edits, spread evenly | Why not |
| --- | --- | --- |
| Segments, as OpenSearch does | Whatever has been merged since | It ties a backup to the store's format and the cluster's size, and holds postings too. |
| Chunks of documents cut by their content | A chunk of n documents is new with a chance of 1 - 0.99^n: 5% at n = 5, and all at n = 1,000 | Chunks of five documents are 80 million objects for 400 million listings. |
| A chain of differences from the feed | 1% | The feed must never have a gap, every restore walks the chain, and no snapshot in it can be deleted. |
| **Objects with gaps** | **0.96% measured** (8,512 bytes added to 885,641, in the test) | It reads everything for each snapshot. |

An edit moves a document to a higher seq, so what a range of seqs holds only shrinks. A snapshot scans each of its parent's ranges again, and names the old objects with the lines that no longer count.
An object is written anew once less than half of it counts, so a snapshot names at most twice its own bytes.

It compares whole lines, where seqs would do. That costs a download of the parent. In return no answer depends on the parent being of the same index, partitions or history, and a damaged object is found
and replaced by the next snapshot. Otherwise one bad object would spoil every later snapshot unseen. A snapshot that takes time only for what has changed needs the partitions to say which rows of a range have died. That is not built.

## Deleting without a lock

With names that are only hashes, a gateway that freezes in the middle of a sweep could wake up and delete an object that a later snapshot has just written again. A lease cannot fence a store. So an object lies under its
writer's UUID as well. The only way to come to name another's object is through a parent, and a running snapshot keeps a copy of its parent's manifest in a file that sweeps respect. Nothing is lost by this, since sharing goes by lines and not by hashes.

## Appearing whole

Loading under another name and renaming would have needed a history of names in the catalog. A fill already has a first and a last epoch, so a hidden phase was enough. The gateway refuses in `Reader::search` and `get`, and not where
names are resolved, because regrouping must still find the index and reissue its documents.

## The log

A segment is written each second, with a conditional put under the epoch that it follows. A gateway that takes the job over finds what its predecessor wrote, and goes on from that. In the test, a cluster that was killed under load lost its last 0.36 s.

The feed has no changes of the catalog, so definitions are known only at the ends of segments. Mappings only grow, so the later one serves. For any other difference the restore refuses, and names both ends.
That guess about mappings was wrong, and led to [a history of the definitions](history-for-backups.md).

## The client

`object_store` would ask a metadata address if it had no keys, and its HTTP client would take a proxy from the environment and follow redirects. So it is given a provider of keys and a client of ours. Its feature `aws` is not used, but the parts of it.

## Figures

One run, on three nodes of one crowded machine, built for release without LTO, with the data in memory and the repository in a folder. The index has a million made-up listings.

| | Time | Bytes |
| --- | --- | --- |
| Loading it by `_bulk` | 9.3 s | |
| The first snapshot | 2.1 s | 57.6 MB |
| The next, after 1% were edited | 4.1 s | 1.35 MB more, or 2.3% |
| `epochal backup` to a directory | 1.6 s | 73.6 MB |
| Restoring the second snapshot | 10.4 s | |

So comparing with the parent takes as long again as the snapshot. Under 49,500 edits a second, the log was at most 1.3 s behind. Restoring a snapshot and those 15 s of edits took 45 s, so the replay ran at roughly 22,000 changes a second,
which is slower than they were made. That led to [lanes](#replaying-in-lanes).

## In the simulation

The crate now takes its time from the `Host`, and the simulator gives it a bucket in memory, whose calls are slow at random, and can fail before or after their effect. The first run failed with seed 1: a pin was still open 130 s after the story's end.
That had two possible causes, which were not told apart. A gateway that dies between pinning and recording its job left the pin for five minutes, which is now 90 s. And the story left its continuous backup running with nobody to resume it, and now ends it.

## Replaying in lanes

Each page of changes was fetched, parsed and written before the next was begun, so the store, the gateway, the partitions and the groups worked by turns. Now four pages are read ahead, and the documents are dealt out to 16 lanes that do not wait for each other.
Replaying from the newest change backwards would index each document only once, but tombstones expire and mappings must be given in order, so that was not built.

With `NODES=3 RATE=100 bench/scenarios/jobs backup 200000 --edit-rate 15000 --seconds 5`, 15 s of edits took 15.9 s to replay before, and 4.1 s after. The machine was more crowded for the former, whose snapshot took 11.0 s to load
against 5.9 s, so the gain is nearer twofold. In the latter, a new cluster got exactly one epoch of the destroyed one, and lacked its last 0.27 s. That run missed the limits on latency, with a p99 of 57 ms for searches.

## Reissued documents

In that run, a snapshot after edits of 0.97% added 9.9%, where 5% is the aim. Hot terms were still being split after the load. With `split_hot_terms` off it added 1.05%, and in another run with it on, 23%.
A reissued document has the same line in another span, where no comparison looked for it. After a repartitioning no span had a parent, so that snapshot was whole.

| Option | Why, or why not |
| --- | --- |
| Hashes of all of the parent's lines, in memory | That is 3 GB or more at 400 million listings, and a gateway that resumes the job would have to make them again. |
| Scan in the order of the seqs that the writes gave | A partition has no such order. |
| Look up every id of the parent, and scan only for newer documents | Every snapshot would pay two random reads for each document. |
| **Look up only the ids that a span has lost** | Chosen, and the only one built. The files' format stays as it was. |

A reissued document keeps its epoch. So the span where the scan now finds it can tell that the parent has it, and leaves it out, while its old span looks it up and keeps it. That alone would trust the parent: the documents
of a damaged object would be left out by one span and kept by none. So the hashes of the two sets of ids must add up to the same, or the index is saved again in the former way.

With `NODES=3 RATE=100 bench/scenarios/jobs backup 200000 --edit-rate 2000 --seconds 5`, once each, a snapshot added 7.07% after edits of 0.90% before, and 1.03% after 0.97% with this. In the simulation it adds no document after a
regrouping or a repartitioning. The price is that a document which has moved is looked up by every snapshot until it is edited. That has not been timed for a whole index that has moved.

The new test first failed, with 452 bytes added to an index that nobody had edited. The guess was that the simulation's other index was being written to. In fact its tiny objects were being joined, and a span of seven
would have had its smallest written anew by every snapshot. That one is now kept.

## A slow store, and a replay's rate

A snapshot's pin was renewed only once its job had a record, so it expired if the first calls to the store took 90 s. It is now renewed from the start.
A replay counted no changes against `requests_per_second`. It now does, and with a rate it ends a step after a second's worth, or after one segment if that has more.
