# What fails at 20,000 searches a second on one machine

> **In short.** It is the CPU, and its profile is flat. A seventh of the cores stay idle however many threads wait for one. Logs were being compressed for no reason, which is mended.
> **The changes here save some 2.5%, so 25,000 a second is still missed, and so is 18,000.**
>
> **Since then.** [Workers are pinned](pinned-workers.md).

**How it was measured.** The main job with 10 million listings on 32 quiet cores, in release with frame pointers and without whole-program optimization. Each figure is of one run of 12 s, within minutes of the load. No answers were compared with the oracle.

## Before the changes (`3f65a307`)

| Nodes | Offered | Search p99, ms | Edit p99, ms | Failed searches | The nodes' cores | Idle cores | A partition's applying; a group's log, p99 in ms |
| --: | --: | --: | --: | --: | --: | --: | --- |
| 12 | 16,000 | 86 | 299 | 0 | 24.2 | 5.0 | 86; 21 |
| 12 | 20,000 | 166 | 393 | 136 | 24.9 | 3.7 | 133; 61 |
| 12 | 25,000 | 304 | 504 | 108,851 | 24.6 | 2.8 | 180; 32 |
| 3 | 16,000 | 41 | 582 | 5 | 23.5 | 5.8 | 92; 157 |
| 3 | 20,000 | 1,434 | 591 | 4,805 | 27.6 | 1.7 | 168; 191 |

Twelve nodes at 20,000 spent their CPU so, in percent:

| Steps | Partitions | A search's gateway | Sockets and the kernel's scheduling | Fetches | Flushes | Merges | Logs | Memtables | An edit's gateway | Keepers |
| --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 28 | 12 | 13.5 | 8.8 | 5.7 | 5.5 | 5.2 | 3.3 | 2.8 | 2 | 1.1 |

There are only 17 epochs a second at that load, so to run their phases once for a node would save little. To skip the old version's analysis altogether would save 1.3%.

## Changes

| Change | Gain by itself |
| --- | --- |
| A log's sync no longer counts its thread's waits for a core towards [congestion](../writes/a-congested-disk.md). | Compressing fell from 2.2% of the samples at 20,000 to 0.1% at 16,000. The rates differ, so that is an upper bound. A load ran at 120,000 listings a second, against 125,000. |
| A [striped feed](../writes/striped-feeds.md)'s tallies are half the size, and lie in the order in which they are written. Its bytes are the same. | 17.5 ns for a mention against 22.5, in a loop that alternated the two on made-up terms. That is 0.3% of the whole. |
| Segments that are opened at a start share their codebook, as new ones did. | Not timed. A restarted partition kept 64 KB for each segment in the cache. |

## Tried, and no better

More workers, at 18,000 a second. The cluster was restarted for each column, in this order.

| Workers of a node | 6 | 3 | 6 | 4 |
| --- | --: | --: | --: | --: |
| Search p99; edit p99, ms | 84; 299 | 103; 295 | 92; 334 | 98; 301 |
| Workers that wait for a core | 27 | 14 | 30 | 21 |
| Idle cores | 5.0 | 4.4 | 4.9 | 4.6 |

Linux stops looking for an idle core for a waking thread once the cores of one cache are about 85% busy (`SIS_UTIL`). That fits, but was not tested.

The first two forms of the new tallies were an eighth slower than the old. In the second, the compiler had turned a `select_unpredictable` back into a branch, since a rare case also set its condition.

## Only reasoned about

- **Reading `_seq_no` only for ties.** A pass reads it for every candidate that it ranks, and again for those that it keeps, if the part has any reissued version. That may be 1%.
- **Sparing the third replica its feeds** would save under 3%, for [the price that was known](../writes/striped-feeds.md#only-reasoned-about).
