# Made-up ids, and retries that learn them

> **In short.** Ids that the cluster makes up are random, and their seed is kept with the request's results, so a retry learns the same ids and a reused
> key gets new ones.

**The problem.** A write without an id gets one from its gateway, which needs it to choose the partition. A retry under the same
`Idempotency-Key` may come through another gateway, and must be told the same ids. At first they were a hash of the key and the
item's position, so every gateway arrived at the same ones with nothing stored. But a key is forgotten after 11 minutes. A nightly
job that sends `import-batch-1` every night then gave Tuesday's orders the ids of Monday's, replaced those, and reported success.

| Option | Why not |
| --- | --- |
| Hash the body in too | The same body under the same key, a day later, is a new request, and would still replace the first. |
| Keep the hash, and make such writes `create` | Nothing is lost, but Tuesday's documents are refused for ever. An expired key must be as good as new. |
| Hash in the epoch that claims the key | It is known only at sealing, and the id is needed before, to stage the write on its partition. |
| Random ids, with the seed beside the key in the coordinator | 16 more bytes for every key in its memory and its snapshots, where they are dearest. |
| Random ids, each kept with its result | 21 bytes for every item. |
| **Random ids, with the seed kept with the results** (chosen) | At most 19 bytes for a request, in each partition that it touches. |

The partitions already keep a keyed request's results for its retries. A retry makes up ids of its own and stages them, the
coordinator leaves it out as a repeat, and its gateway reads the first attempt's results and seed, and answers with that
seed's ids. The seed is the gateway's name, which is drawn at each start, and a counter.

As a second line of defence, a write that names no id is sent as a `create`. If its id should ever be taken, it fails and replaces nothing.

**Testing it.** One run in 16 of the simulation now idles for 12 minutes at its end, and uses up to eight keys again, with the same
body or another. 300 seeds reused 199 keys, and still took about a second each. `planted/ids-from-the-key.patch` puts the bug back, and fails seed 13.
