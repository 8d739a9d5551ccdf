# K41, K42, K63, K73 and K75: Failures that did not come back

These were tried on five cores of a machine whose load was between 150 and 340. None was reproduced, and none is shown to be gone.

## K73: A load that is slower than in 0.10

[On 32 cores](../../results/against-0.10.md) a load took 12% longer, and the median edit after it twice as long. Here twelve nodes loaded 2 million listings into memory, by turns, and then took 2,400 edits a second.
The build of 0.10 was a release build, and the other, of `1bb643a1`, had the profile `perf`.

| Build | The load, s | User and kernel CPU, s | Written, GB | Page faults | The median edit after it, ms |
| --- | --: | --- | --: | --: | --: |
| 0.10 | 39.2 | 122, 59 | 13.5 | 48,748 | 26 |
| `1bb643a1` | 33.6 | 115, 41 | 13.3 | 48,983 | 27 |
| 0.10 | 31.8 | 113, 36 | 12.9 | 45,711 | 47 |
| `1bb643a1` | 36.7 | 129, 39 | 13.3 | 47,760 | 42 |

One build differs from itself by more than the 12%, and so did they in two more pairs of other sizes. What the runs do show is that the new build writes the same bytes and takes the same faults, and its profile has no new function near the top.
The code that paces flushes, merges, logs and the disk is the same in both. A load of 10 million [is bound by the disk](../writes/taking-turns-at-the-disk.md#what-bounds-a-load), which these runs left out. So it takes a quiet machine to go on, with a bisection and each epoch's trace.

## The others

| | What was run | The outcome |
| --- | --- | --- |
| K41: small disks took no writes after a slow load | `repartitioning_overruns_the_reserve.py` up to its first write, with loads that were drawn out to 10, 72 and 107 s | Each took writes at once. The disks were 14 to 19% full, and emptier after the slow loads. |
| K42: a rebuilt replica never catches up | `replica_rebuilt_at_the_peak_never_catches_up.py`, with [paced copies](v11-k49-a-copy-took-its-lenders-cores.md) | It held. A copy [no longer starts again after ten minutes](v11-k48-a-short-absence-cost-a-whole-copy.md). A replica whose machine is slower than the writes still never gains, since to slow them would let one bad disk slow the cluster. |
| K63: evicted segments hold up searches | `evicted_segments_hold_up_searches.py` | None of 1,500 searches was slow, with or without the evictions. No cure was tried, since nothing could have shown its effect. |
| K75: a merge that loses its core holds a lock | Nothing | Only [the stop that such a merge held up](v11-r8-a-merge-held-up-a-stop.md) was dealt with. |
