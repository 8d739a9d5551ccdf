# What the fixes at the limits cost the main job

This compares `1bb643a1` ("before") with `7fe83c52` ("fixed"), 31 commits later. Among them is [a new rule of admission](../overload/one-rule-of-admission.md).
The figures are their sum. No fix was measured alone, and the causes of the differences were not looked for.

- **At 12,000 searches a second the fixed build took more CPU in each pair of runs,** by 9%, 4% and 4%. The medians are 24.63 cores against 22.58, and the ranges overlap. So a cost of some percent is likely, and its size is not shown.
- **There it missed [the limits](../../docs/performance.md#the-main-job) in three runs of three, and the earlier build in two.** Each of those runs missed the limit for edits. The fixed build's first run also missed those for searches, with a p99 of 211 ms against 39.
  In the only calm pair, the third, the edits' p99 was 309 ms against 243, and the searches' 31 ms against 25. The median edit was quicker in each pair, and no request failed.
- **Offered 25,000, which overloads both, it did more edits and fewer searches.** The medians are 55,829 edits a second against 33,381, which is 67% more, and 10,906 searches against 11,775, which is 7% fewer.
  Each pair went the same way, but only the edits' ranges lie apart. The edits' p99 was 3 to 7 times as long.
- **In one overload the median request took seconds.** In the fixed build's third run the median search took 2,768 ms and the median edit 1,390 ms. In the other five runs they took at most 60 and 325 ms. The host was calm in that run, so it is no explanation.
- **The load shows no clear difference.** The medians are 82.4 s against 87.9, but in the calm pair the fixed build took 5% longer.

The referee's verdict was `ok` at all 12 steps, so it found no wrong answer and no lost write in its small samples.
These are three short runs of each build, and the host withheld cores in the first two pairs. They do not give the capacity of either build, nor show whether a longer overload settles.

## The method

The builds took turns, the earlier one first, on one virtual machine with 32 cores of an AMD EPYC and 128 GiB. It ran the 12 nodes and the referee, and nothing else, but its host had other tenants.
Both were built with `--profile perf`, so the figures are not comparable with [those of release builds](../../results/against-0.10.md). Each used its own script and referee, whose sources are the same in both commits.

Each run loaded 10 million listings into a new cluster, and held each rate for 15 s, with 2.4 edits for each search. The first rate began after the load with a warm-up of 20 s, so the load's merges may be in its figures. The second had 3 s.
At each step the referee was asked to compare 20 answers with the oracle and to read back 100 writes. Runs 1, 2 and 3 had the seeds 9401, 9402 and 9403. In a checkout of each commit:

```sh
cargo build --profile perf -p epochal -p referee --bins
mkdir -p target/release && cp target/perf/epochal target/perf/referee target/release/   # where the script looks
SEED=9401 EPOCHAL=$PWD/target/perf/epochal DIR=$(mktemp -d) RATES="12000 25000" SECONDS_EACH=15 CHECK=20 \
    bench/scenarios/cpu-cost 10000000
```

## Every step

The cores are the CPU that the nodes took, without the referee's. The failures are counts for the whole step, and do not tell a refusal from a timeout. These are the figures that the script printed; the runs' JSON files were not kept.

| Rate | Run | Build | Cores | Searches answered a second | Search p50 / p99 / p99.9, ms | Searches that failed | Edits a second | Edit p50 / p99 / p99.9, ms | Edits that failed | Verdict | Limits |
| --: | --: | --- | --: | --: | --- | --: | --: | --- | --: | --- | --- |
| 12,000 | 1 | Before | 22.58 | 11,997 | 9.11 / 38.81 / 71.92 | 0 | 29,003 | 153.0 / 520.78 / 665.21 | 0 | ok | missed |
| 12,000 | 1 | Fixed | 24.63 | 11,997 | 14.46 / 210.77 / 342.92 | 0 | 29,003 | 84.81 / 655.59 / 775.09 | 0 | ok | missed |
| 12,000 | 2 | Before | 22.49 | 12,025 | 9.44 / 36.39 / 98.08 | 0 | 28,626 | 176.23 / 508.2 / 652.55 | 0 | ok | missed |
| 12,000 | 2 | Fixed | 23.30 | 12,025 | 9.27 / 28.41 / 47.14 | 0 | 28,626 | 94.6 / 352.33 / 429.56 | 0 | ok | missed |
| 12,000 | 3 | Before | 23.86 | 12,010 | 9.19 / 25.03 / 33.16 | 0 | 28,819 | 72.2 / 242.55 / 299.79 | 0 | ok | held |
| 12,000 | 3 | Fixed | 24.79 | 12,010 | 10.22 / 31.17 / 49.45 | 0 | 28,819 | 60.0 / 309.04 / 436.46 | 0 | ok | missed |
| 25,000 | 1 | Before | 25.04 | 10,909 | 47.55 / 1,713.82 / 1,982.2 | 211,016 | 33,271 | 105.59 / 167.28 / 186.8 | 403,290 | ok | missed |
| 25,000 | 1 | Fixed | 25.46 | 10,781 | 59.11 / 2,133.71 / 2,474.87 | 212,935 | 54,123 | 324.08 / 575.34 / 655.58 | 90,500 | ok | missed |
| 25,000 | 2 | Before | 25.18 | 11,775 | 48.2 / 1,395.26 / 1,609.38 | 199,009 | 33,381 | 117.63 / 162.01 / 173.16 | 399,540 | ok | missed |
| 25,000 | 2 | Fixed | 25.94 | 10,906 | 40.15 / 1,106.98 / 2,338.58 | 212,047 | 58,177 | 142.07 / 753.43 / 824.55 | 27,590 | ok | missed |
| 25,000 | 3 | Before | 26.41 | 14,466 | 47.08 / 1,032.05 / 1,155.85 | 158,816 | 39,485 | 193.37 / 375.22 / 470.22 | 308,250 | ok | missed |
| 25,000 | 3 | Fixed | 26.59 | 12,763 | 2,768.15 / 3,486.33 / 3,736.62 | 184,360 | 55,829 | 1,390.25 / 2,624.69 / 2,890.62 | 63,100 | ok | missed |

## Every run

The host measured the CPU and the waits, which are sums over all cores and over the whole run. So they do not say in which step the cores were withheld.

| Run | Build | The load, s | Listings a second | The whole run, s | Its CPU, s | The cores waited for the host, s |
| --: | --- | --: | --: | --: | --: | --: |
| 1 | Before | 95.5 | 104,663 | 164.8 | 3,383 | 63.81 |
| 1 | Fixed | 82.4 | 121,391 | 150.7 | 3,150 | 40.23 |
| 2 | Before | 87.9 | 113,792 | 158.2 | 3,159 | 34.72 |
| 2 | Fixed | 93.1 | 107,354 | 161.7 | 3,148 | 34.23 |
| 3 | Before | 78.2 | 127,858 | 146.7 | 3,053 | 1.23 |
| 3 | Fixed | 82.1 | 121,747 | 150.7 | 3,056 | 2.82 |
