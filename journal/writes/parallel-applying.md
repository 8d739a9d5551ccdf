# Applying an epoch on several threads

> **In short.** A partition cuts a large epoch into chunks, by the record alone, and a group shares its memtable's stripes among threads. A bulk of 99 MB then held
> other writes up for 0.95 s. The aim of loading 350,000 listings a second was missed: loading is limited by CPU and by the memory budget.
>
> **Since then.** [The disk turned out to limit it first](a-congested-disk.md), and the budget does so less. From version 10, [smaller epochs are cut too](where-an-edit-waits.md).

**Problem.** One thread applied each replica. Three large nodes loaded 70,000 listings a second where twelve small ones loaded 141,000, and a bulk of 99 MB
stopped other writes for 2.6 s. All replicas must make the same bytes, whatever their cores. But an epoch's writes depend on each other in four ways: through a document
that is written twice, the next seq, the budget, and the keywords and columns that the feeds already have.

## Options for partitions

| Option | Outcome |
| --- | --- |
| Keep the bytes of version 7: analyse in parallel, and then number, pay and index on one thread | Reasoned only. Indexing is over a third of the work, so the gain is under three times, and all analyses must be held. |
| Cut by a hash of the id | Reasoned only. The documents of one bulk would get their seqs, and so their order among ties, shuffled. |
| Give each chunk a part of the budget | Reasoned only. A large document in a bulk would fail where it now succeeds. |
| Cut into stretches, and move a document's later writes to the chunk of its first | **Failed in the simulator, on every seed tried.** Two small requests with a document in common got interleaved seqs, so seqs were no longer an order of the requests. |
| **The same, but a request of up to 32 writes moves whole** | Chosen. It passes the simulator's checks unchanged. |

By the rule, chunks are applied in turn on one budget. Threads only speculate, and note each item's bill. The true budget then pays the bills in order, and a chunk
that it cannot pay for is applied again. All speculations together may spend no more than the epoch could, and none begins after one has given up.

The simulator shrinks the chunks, and only every other machine speculates, so its digests compare the two ways. Few of its requests are large enough to be cut inside.
`replica/tests/chunks.rs` covers that, with a budget that runs out at nine different places.

Groups need no new rule. Their changes are decoded in parallel, and each stripe of the memtable is one thread's.

## What it costs

Chunks share fewer terms than a whole epoch does. These are from `edit_cost` on one thread, with the rules of versions 7 and 8 side by side, before feeds carried texts.

| Writes in an epoch, for 4 partitions | µs for a write and replica, whole; in chunks | Of which groups | Bytes of feeds |
| --- | --- | --- | --- |
| 4,000 new listings | 33.4; 33.6 | 6.1; 6.1 | 317; 320 |
| 16,000 new listings | 32.8; 33.1 | 5.2; 6.2 | 279; 332 |
| 8,000 edits | 44.3; 45.0 | 7.0; 8.1 | 334; 380 |

Smaller epochs are not cut, and wake no thread.

## What it gains

These are single runs on 32 virtual cores, **whose host withheld a third to a half of the time that they asked for.** No earlier build ran beside them, so they cannot be compared with the figures above.

| Cluster | Listings loaded a second | Peak anonymous memory of a node | Longest write beside a bulk of 99 MB |
| --- | --- | --- | --- |
| 12 nodes of 8G | 53,000 with 16 clients; 91,000 and 101,000 with 48 | 3.0 GB | 0.95 s. The bulk took 2.0 s. |
| 3 nodes of 32G | 65,000 | 7.6 GB | |
| The same, with 1 partition and 1 group | 180,000 for ten seconds, and then 13,000 for ten | 6.4 GB | 1.2 s |
| 3 nodes of 8G, with 1/12 for recent writes | 56,000, with half of the cores idle | 4.4 GB | |
| The same, with 1/5 | 87,000 for ten seconds, and 58,000 in all | 5.5 GB | |

One thread of a partition can apply about 75,000 listings a second, so the third row shows that chunks work. We take its stall for the flushes, of which a store runs one at a time.
A listing took at least 95 µs of CPU on three replicas, so 32 cores could not reach 350,000 even if none were idle.

**Without idle cores there is no gain.** With three nodes on four shared cores, `huge_bulk_holds_up_other_writes.py` had a write wait for 2.4, 3.5 and 2.8 s on `b2e1ba4`, and for 3.3, 3.0
and 2.9 s with chunks. With the larger feeds and the budget below, it waited for 4.0, 3.7 and 3.7 s. `costly_bulks_stop_other_writes.py` still fails there. Its writes are all to one document, and so in one chunk.

**A wrong guess:** that one thread for each replica was why three nodes loaded half as fast. It was the throttle. A twelfth of 8G for 7 s, at 1,350 bytes a listing, is 70,000 a second. Feeds
have since grown, which lowered that limit to 56,000, below the peak's 60,000 edits. So the share is now a sixteenth more of what a node has over 4G, which allows 80,000 at 8G. We left slack
below the fifth that was tried, as that run was short of CPU. A single node of 8G then took a million listings in 9.2 s, with 4.2 GB. Three nodes still need more `--memory` to load as fast as twelve.

**Not built:** letting go of slices and feeds after 2 s, not 7. That would save about a quarter of the memory, but a replica that lags by a few seconds would have to read its peers' logs.

## A budget for heavy batches

Up to 1,200 million units of heavy batches could be ahead of the watermark, which is over a second where cores are short. Now, while light writes are arriving, the coordinator
lets in only what has lately delayed an epoch by 60 ms. A fixed budget in units would have starved loads in large clusters, and a fixed time would have starved those on slow networks.

Three nodes took eight streams of bulks beside 500 edits and 100 searches a second. Each pair is without and with the budget, in turn, for 6 s, on a machine that was busy with other work.

| Cores, `--memory`, bulks | Edits' p50, ms | Edits' p99, ms | The feed's listings a second |
| --- | --- | --- | --- |
| 2, 8G, 1 MB | 437 to 240; 492 to 210 | 681 to 468; 979 to 387 | 23,900 to 22,200; 23,700 to 23,800 |
| 2, 8G, 5 MB | 189 to 178 | 736 to 429 | 17,100 to 19,000. One bulk timed out on each side. |
| 4, 4G, 1 MB | 15 to 92; 120 to 123 | 215 to 348; 423 to 368 | 27,000 on both sides, which is the throttle |
| 4, 4G, 5 MB | 88 to 141; 146 to 128 | 282 to 412; 417 to 475 | The same |

So it halves the wait where cores are the limit, and gains nothing where memory is. Twelve nodes on the starved machine above were overloaded on both sides, by 6,000 searches and 14,400 edits a second
beside 5 MB bulks. There the failed edits went from 4,190 to none, but the feed was halved, and 4 of its 26 bulks timed out. **The limit of 250 ms was not met,** and none of the older ways to pace could be removed.
