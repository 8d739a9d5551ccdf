# A follower at the peak

> **In short.** A follower was not bound by one thread, but by waiting for its store within each round. It now reads ahead. At 60,000 edits a second for ten minutes its lag ended where it began,
> but the p99 was 14.6 s where the aim is 3 s, on a machine that was too small for both clusters.

## The problem

[The first measurement](followers.md#measured) had a lag of 8 s after 45 s, and two suspects: that a job's writes pass one thread, and that the replay drains for each sync point.

**The first guess was wrong.** A follower was paused beside 20 s of edits, and then profiled as it caught up. This is one run of a `perf` build, with both clusters on three crowded cores.

| | Edits a second | CPU for an edit, on all three nodes |
| --- | --: | --: |
| The source, with its backup | 12,000, as they were sent | 212 µs |
| The follower | 27,500 | 88 µs |

The node that ran the job took 5 µs more for each edit than the others, over all its threads, which would allow 200,000 a second. The source saved 100,000 changes in 0.33 s to a folder.

The rest is by reading, and by counting calls. Each round read its keys, took a step, read its pages, and only then wrote, so the cluster stood idle for several round trips and downloads.
With such a pause of *p*, and a ceiling *C* at a rate *R*, a round takes *p* / (1 − *R*/*C*). So a small pause makes long rounds where the ceiling is near.

## What was built

- The objects of the next segments are downloaded and checked while a round is written (`follow/files.rs`). They are held packed, in about a 64th of `--memory`. [K39](../bugs/v11-k39-a-forced-promotion-never-ended.md) needed the same.
- Keys go with the step that ends the round.
- A follower has 96 batches under way, where it had 64.

## Measured

`bench/scenarios/follower.py lag 2000000 60000 SECONDS`, with `perf` builds and `--memory 10G`, on 32 cores of an EPYC. Each cluster has 16, which it shares with the referee, SeaweedFS and a relay that adds 80 ms. The data is in memory.
Each line is one run, in this order. The changes were not measured one by one.

| Build | Seconds | The lag's median | Its p99 | The source's edits: median, p99 |
| --- | --: | --: | --: | --- |
| `1bb643a1` | 45 | 5.1 s | 11.3 s | 384 ms, 1.3 s |
| With 256 batches | 45 | 3.5 s | 9.4 s | 214 ms, 1.3 s |
| With 96 batches | 45 | 2.9 s | 4.9 s | 99 ms, 0.3 s |
| With 96 batches | 600 | 6.0 s | 14.6 s | 1.5 s, 3.6 s; 1.6% failed |

The lag's median in each of the ten minutes was 3.2, 9.9, 8.1, 8.8, 9.9, 9.3, 10.3, 7.9, 3.7 and 2.7 s.

The source's own latency differs between the lines, though its code is the same. So much of the difference may be the machine's, and 96 was chosen on weak evidence.

## What stands in the way

The long run took 19,200 CPU seconds, or about 30 of the 32 cores, and the source itself refused edits. So it does not tell whether the follower or the backup was behind. That takes a machine for each cluster.
Even then the p99 would be near 3 s: a backup's turn makes about eight calls in a row, which is 0.6 s at that distance, beside a second between segments.

## The pause of a planned promotion

One run of `succession` had once paused writes for 13.8 s beside a frozen node of the source. The gateway that ran the backup was now frozen just after the fence, three times. The promotion ended after 4.5 to 5.1 s, which is the job's lease and a turn.
So that pause was not reproduced, and its cause is not known.

`succession --s3` held on the seeds 7801 to 7805, and so did `disaster` with `CUTS=1`. Nine of the ten planned promotions paused writes for 0.4 to 2.7 s. In the other, the follower was cut off from its store for 14 s,
and the pause took 26.8 s. It was not traced. A call that hangs is given up only after 30 s, which would explain it.

## After a forced promotion

`shadow` (seed 7811) and `amplify --short` were each given a cluster that had just been promoted by force, so that all its indexes began beyond the leap of seqs. Both held, on a debug build.
An earlier run of that seed gave no verdict, since a node did not start again after a SIGTERM on crowded cores. That build lacked `7ba9f03b`, which cures such a start. The two checkers were not run so.
