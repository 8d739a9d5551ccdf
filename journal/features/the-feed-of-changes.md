# The feed of changes

**The problem.** Caches, backups and a live reindex need every change in order. The logs hold requests and not outcomes, and are soon trimmed. Only `Edit::write` has both versions in hand.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What is a row? | One for each change; or a block of 16 KB | Blocks. A row for each would double a partition's rows and dictionary. A reader asks all partitions, so a transfer may send a block to any of them |
| How do changes go? | Rows that expire; or whole tables | Tables. Expired rows are freed only by merges, and a byte limit would need a floor that every replica computes alike. `EpochHead::dropped` frees a table with no work |
| Who bounds the bytes? | The coordinator; or the replicas | The replicas propose to drop volumes, as they do to refuse pins. The coordinator never learns the size of a patched document |
| Where is the floor? | At a time; or at the last epoch that wrote to a dropped volume | The latter, so the reader of an idle index is never told that it has fallen behind |

Only the chosen options were built. The others were rejected by reasoning, and have no figures.

**What failed.** A page was first one round of asking all partitions. But an epoch's seqs are dealt out partition by partition, so a round gives little if one partition has the next
changes. In the simulation, where limits are tiny, a page was one block, and a reader fell 40 s behind and got its 410. A page now takes up to 32 rounds, until it is full.

**Figures.** `bench/scenarios/run changes --rate 500 --edit-rate 10000 --seconds 15`, with a million listings on 6 nodes of a machine whose load average was 60 to 100: one consumer read all 10,000 changes a second,
and was 41 and 109 ms behind at the end. The nodes took 3.82 cores without it and 3.20 with it. That says only that the cost is below the noise: the first run, without a consumer, followed the load and its merges.

Loading 300,000 listings into 3 nodes on that machine, by turns without and with `index.changes: after`, took 47.2, 50.7, 38.3 and 46.4 s of the nodes' CPU, at 17,169, 13,951, 17,471 and 14,007 listings a second.
So recording slowed a load by a fifth, [until the cause was found](#why-recording-slowed-a-load). One reader then took the 300,000 changes at
603,000 and 306,000 a second, for 5 to 8 µs of the nodes' CPU each. [Later runs](../../results/jobs.md#the-feed-of-changes) had 60,000 edits a second.

With `--rate 200 --edit-rate 2000 --pairs 0 --add-nodes 9` and 100,000 listings, a node was killed, another was frozen, and 4 partitions became 5. The consumer's copy equalled all four points in time. Two earlier runs gave no verdict.
One, of a million listings, timed out while the cluster grew. In the other, the scenario's own client was allowed 300 s at the frozen gateway, and now has 15.

**Real cuts.** The fault table cuts by proxies, which would have to carry all of the main job, and which a cluster from `epochal cluster up` does not have. `--cut` instead restarts a node in a group of its own,
and has `nft` drop that group's packets, but for those to clients. It takes root, so it is off unless given.

## Why recording slowed a load

A partition's throttle reckons that whatever a write makes takes five times its size in memory. A block of changes takes only its own size, and now counts for a fifth of that. These loads are of 400,000 listings
into three nodes with `--memory 2G`, where the throttle sets the rate. Each was run once; those before on a release build without LTO, and those after on the tests' build.

| Listings a second | Not recorded | Recorded | Slower by | More CPU |
| --- | --: | --: | --: | --: |
| Before | 10,051 | 8,030 | 20% | 2.9% |
| After | 10,180 | 9,933 | 2.4% | 0.5% |

A try at 60,000 edits a second showed nothing: three nodes of the tests' build, on a machine with a load of 100, took only 18,900 a second even with no consumer.
