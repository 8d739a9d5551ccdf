# Hedging a large reply

> **In short.** Every replica is late with a bulk's feeds, so every group asked every zone, and all of them sent theirs. A second call now takes only a small reply, and a large one comes from one replica at a time.

**Problem.** With `--speculate`, where the zones share one link of about 55 MB/s, the check of promises lost writes of 2 s beside bulks of 10 MB (seed 8112). We had put that down to applying.
A trace (`RUST_LOG=epochs=trace`) showed that such a bulk takes a partition 0.1 to 0.4 s and a group under 0.1 s, and makes 14 MB of feeds for each zone. A group hedges after 50 ms, and again after 100 ms more. A reply is sent
even if nobody wants it any longer. So up to 84 MB could cross the link for nothing, in front of every small write. Parcels, pages of changes and missing slices were hedged alike.

| Option | Outcome |
| --- | --- |
| Hedge feeds only if the first replica is silent | Reasoned only. One slow disk would hold up all groups of its zone. |
| Cancel a call that is dropped | Reasoned only. Feeds leave when two replicas agree, so the replies leave together. |
| Compress what crosses zones | Not built. By the logs' 5 µs a kilobyte, it would cost a load over 5% of its CPU. |
| **A call names the largest reply that it wants** | Chosen. A hedge takes 256 KB. If it is told that the reply is larger, the first replica gets a little longer. |

The same bound, at 2 MB, keeps a large document off the lanes that small writes use, which ends [E34](../bugs/e34-small-writes-queued-behind-feeds.md#attacked). It costs such a reply a round trip, and its handler runs twice.
Steps of searches are too dear for that, and have no bound.

**What it gains.** Six nodes ran the check's clients for 30 s without faults, with a rest of 4 s between bulks. The link carried 432 MB for three bulks before, and 240 MB for five afterwards. That was the first form below.
The machine's load rose to 178 meanwhile, and both builds had dozens of timeouts (47 and 36), so the run says nothing of latency.

**A wrong first form** gave the first replica 400 ms more. Beside [a feed](a-nightly-feed.md), edits then took 343 and 545 ms at the median, against 196 ms before. The likely cause is that some replica always lags during a load,
and its zone's groups waited for it. The first replica now gets half of the time that the hedge itself took, and at least 20 ms: if another had the reply ready, ours is lagging.

## Connections to a former process

Seed 8112 also had one 503 under `stale-name`, whose record is gone. In seven more rounds of that fault, the logs had eight connections that were dropped only after 3 s of silence, five of them to one node that had restarted.
A node that is killed and loses its address does not close the connections that still have bytes to send. So a peer could be back on one lane, and count as serving, while calls on another hung. The fault then stops
a node of a second zone, and a gateway whose slices hang has no majority. **That this caused the 503 is likely, and not proven.** The seven requests that failed in those rounds all stood behind a bulk as the leader was killed.

A lane that has connected again now has the peer's older connections pinged, and ended if they stay silent for half a second. A number for each process in the introduction would have been exact,
but a process with an empty disk introduces itself before it knows whether it may send one.
