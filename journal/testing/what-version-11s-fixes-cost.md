# What the fixes of version 11 cost the main job

Each fix has its own cost in [its entry](../bugs/README.md#the-review-of-1578a5ae). This is their sum on the path of ordinary searches and edits.

Release 0.10 (`1578a5ae`) and `043f6e48` ran by turns on one machine of 32 cores, with twelve nodes, 10 million listings and their data in memory. Both were built with `--profile perf`.
The later commit also has the work on speed that followed the release, so these figures are net of that. Each side was loaded once, with the seed 70111, and started anew for each run:

```sh
bench/scenarios/run referee run --rate 5000 --seconds 15 --check 100 --read-back 1000                   # not measured
bench/scenarios/run referee run --rate 10000 --warmup 5 --seconds 40 --check 500 --read-back 20000
```

| Run | Verdict | Searches, p50 and p99 (ms) | Edits, p50 and p99 (ms) | The nodes' CPU (s) | Waiting for the host (s) |
| --- | --- | --- | --- | --: | --: |
| 0.10, first | ok | 4.4, 12.8 | 22.9, 37.5 | 785 | 3 |
| Fixed, first | ok | 11.2, 61.3 | 39.0, 145.9 | 864 | 256 |
| 0.10, second | ok | 5.3, 46.5 | 26.2, 98.1 | 817 | 291 |
| Fixed, second | ok | 4.1, 11.9 | 22.6, 36.0 | 783 | 0 |
| 0.10, third | ok | 4.4, 12.9 | 23.1, 37.7 | 838 | 1 |
| Fixed, third | ok | 4.9, 14.2 | 23.9, 38.5 | 863 | 5 |

No request failed. The median CPU is 5.6% higher, but the ranges overlap, and the fixed build also had the cheapest run. So a cost of some percent is possible, and is not shown.
The host withheld cores in one run of each side, and in that one the fixed build missed the limit of 50 ms. The capacity was not measured.
