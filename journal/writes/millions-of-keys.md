# Holding millions of idempotency keys

> **In short.** The coordinator keeps idempotency keys in chunks of one second, at 22 bytes each, so that 10,000 a second neither fill its memory nor
> pause it.

**The problem.** The coordinator remembers each key for 11 minutes, and held at most a million: 1,500 keyed requests a second. The benchmark's peak
is 6,000 bulks a second, and safe retries need a key on each. The aim was 10,000 a second, which is 6.6 million keys.

Raising the limit was not enough. Keys were in a B-tree and a queue, and a snapshot serialized both on the task that sends heartbeats, under
the lock that reads need. A follower campaigns after 350 ms of silence.

| 6.6 million keys, release build, on a machine with a load of 100 | B-tree and queue | Chunks and chains |
| --- | --: | --: |
| Memory | 533 MB, and 339 MB more for the snapshot | 146 MB, which the snapshot shares |
| Taking a snapshot | 735 ms | 0.04 ms |
| Restoring one | 1,113 ms | 27 ms |
| Claiming a key | 0.9 µs | 1.3 µs |

**What was built** (`coordinator/state/keys/`). Keys expire in the order in which they came, so they are appended to chunks of one second
each, and a chunk is dropped whole. A record has 22 bytes: 80 bits of the key's hash, 48 of the body's, its epoch as an offset, and the
distance back to the last record in the same bucket. A table of 8 MB has each bucket's newest. That is how compressors find earlier text: nothing is
ever deleted or rehashed, and a chain just ends where the window does. A snapshot is now a list of shared buffers, so it copies no chunk.

| Not built | Why not |
| --- | --- |
| A sorted run for each few seconds | 18 bytes a key, but a new key, which is nearly every key, must be sought in all the hundred runs. |
| A hash table of positions | It pauses to grow and to clear out what was deleted, and takes up to 13 bytes a key where a chain takes 5. |
| Keys in the partitions, beside the results | No cost to the coordinator, but a request spans partitions, and all must agree on whether it is a repeat before any applies it. |

**What it gives up.** A key is forgotten up to a second late. Another body under the same key goes unnoticed once in 2^48. The hash has no secret,
so a writer can choose keys that share a bucket; a chain is cut off at 64 with a 429, which hurts one in a million of other people's keys.

**On a cluster.** Three nodes of a debug build took 1.5 million bulks, each with a key, at 6,900 a second from 600 connections, and refused none. A member
was killed and started again at 1.2 million. After a restart of all three, 1,500 retries from all through the run each got their first answer, and the count was 1,500,000.

**What is still dear.** At 10,000 keys a second a snapshot is 145 MB, and the log is let grow to the same size before the next. Saving one, in the
background, makes two passing copies. And a member that needs a whole snapshot is sent it in one message, for which the sender makes
two copies, of about 80 ms each. Sending chunks one by one would cure both.

**Fifteen minutes.** Three nodes of 2G were offered 6,000 requests a second, each with a key and one edit, by `referee run --idempotency-keys`. They took 5.3 million and refused none, and each stayed at about 1 GB.
The machine had a load of about 100, so the p99 was 3.4 s, and the referee dropped 2% unsent. The peak has ten edits in each request, and [takes separate machines](../../bench/scenarios/README.md).
