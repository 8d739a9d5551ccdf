# K54: with far too few cores, an overload stops all acknowledgements (open)

[An earlier entry](../overload/a-share-for-applying.md#a-surge-of-everything-again) saw this on a crowded machine. `testing/reproducers/overload/overload_on_one_core_stops_acknowledgements.py` now shows it on a quiet one.
Three nodes share one core, beside 120 clients with costly searches and 900 with bulks of 20 edits. In two runs of a release build, no write was acknowledged for 12 s and for 22 s, and most had an unknown outcome.

## The cause

A profile gave most of the core to counting and merging buckets, on 10 to 27 threads in each quarter of a second. A node's large requests and long steps run beside its workers, at the same priority.
So each commit of the coordinator took 0.4 to 1.4 s, an epoch took up to 5 s to be seen, and in one run the leader was lost. A gateway takes time without progress for a stall, and in that run refused no write at all.

## What was tried

Large reads got turns of their own, apart from the bulks', and a node's long steps got one limit for all of its replicas. Each row is one run of the script on a release build.

| Threads for large reads, and for long steps | Longest time without an acknowledgement | Acknowledged | Unknown outcomes |
| --- | --: | --: | --: |
| 16 and 8, as before | 6.6 s | 2,925 | 3,090 |
| 2 and 2 | 9.9 s | 2,733 | 2,741 |
| 1 and 1 | 5.7 s | 2,366 | 2,473 |
| 1 and 1, under a profiler | 26.3 s | 1 | 4,072 |
| As before, but without any search | 7.7 s | 14,272 | 0 |

So that was taken out again. The profile gave three fifths of the core to merging buckets, [also for searches whose time was up](v8-k55-merging-buckets-outlasted-the-timeout.md). With that mended, the script still had a gap of 12.1 s.
The last row shows a second cause. Its gap had only 429s, so it is probably the pace that `--memory` sets, which a burst overdraws by seconds.

## What else was weighed

None of these was built.

| Option | Why not |
| --- | --- |
| Fewer turns for large requests, by the number of workers | Bulks need the same turns. Four slow searches could then keep all bulks out, on any node of two threads. |
| A lower priority for those threads | They come from the pool that replaces the workers, and a thread cannot take its priority back. |
| Refuse writes during a stall too | An election or a frozen node would then give 429s, where no request is to fail. |

A cure has to give the coordinator and the keepers threads that searches never share.

## With one rule of admission

[That rule](../overload/one-rule-of-admission.md) keeps edits in line at their gateway, and lowers the shares of both kinds while epochs and rounds are slow. On `perf` builds, the script's longest gap was 0.9, 1.0, 1.0, 1.5 and 2.6 s just before it,
and 0.5, 0.7, 1.1 and 1.4 s with it. At most two of some 20,000 writes had an unknown outcome with either. So the earlier cures of overload had done most of the work, and four runs are too few to call the rest cured. Members still share their threads with searches.
