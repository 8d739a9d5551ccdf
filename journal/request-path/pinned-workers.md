# A core for each worker

> **In short.** Where a machine's nodes have no more workers than it has cores, `epochal cluster` pins each worker to its own. Near the capacity of twelve nodes, that took the p99 from 256 ms to 31, with 2.4 fewer cores.
> **Through the launcher the gain was much smaller, and 17,000 a second missed the limits with it and without.**

**The problem.** Twelve nodes on 32 cores [never used more than 25](a-full-machine.md), while 14 to 30 workers waited for one. More workers, fewer workers and preemption had all been tried.

**The guess** was that Linux stops looking for an idle core when most are busy, and puts a waking worker behind another. Under batch scheduling it then waits out a whole time slice. Each move also costs it its caches,
and on an EPYC the third level too. Which of the two matters more was not found out.

## The trial

The main job ran at 10 million listings on 32 quiet cores, without whole-program optimization, and within minutes of the load. Variants took turns every 2.5 s, three times each, so a backlog of one could spill into the next. The referee's verdicts were `ok`.

| Workers of a node; searches a second | Variant | p50, ms | p99 (its slots) | Edit p99 | Failed, % | The nodes' cores | Idle cores |
| --- | --- | --: | --- | --: | --: | --: | --: |
| 3; 14,000, beside the load's merges | Free | 18 | 280 (36 to 346) | 331 | 1.04 | 26.9 | 2.7 |
| | Free, and they may preempt | 84 | 369 (44 to 413) | 397 | 0.95 | 27.7 | 2.0 |
| | **Pinned,** with eight sharing four cores | 12 | 33 (28 to 38) | 439 | 0 | 26.8 | 2.6 |
| 2; 15,000 | Free | 30 | 256 (155 to 297) | 265 | 0.40 | 26.4 | 3.0 |
| | **Pinned** | 10 | 31 (29 to 36) | 111 | 0 | 24.0 | 5.1 |
| | Pinned, and they may preempt | 8.8 | 28 (23 to 39) | 125 | 0.07 | 24.3 | 4.8 |

Three free workers had a p99 of 53 ms at 15,000, once the merges had ended, on 25.0 cores. That is of another run.

On the rig's machines of 2 and 3 cores, each with one node, beside idle merges and stalls, pinning took 8% off the p99 (error 3.2) and 11% off the p99.8 (error 4.7), for 1.7% more CPU (error 1.2).

At 400 million listings and the peak, on hosts that took an eighth of the cores, the variants took six turns of 10 s each. The medians of their p50 and p99 were 50 and 400 ms with free workers, 40 and 300 with pinned ones,
and 39 and 265 if those could also preempt, for the same CPU. **That is likely, and not shown:** the turns had the period of the checkpoints, and a repeat in another order was spoilt by its load machine.

## As the launcher does it

These ran on the `perf` build of these changes, at 10 million listings on 32 cores. The cluster was restarted for each run, which had 6 s of warm-up and 12 s of traffic. The two sides took turns. Only 10 answers, at 19,000, were compared with the oracle, and were right.

| Searches a second | Workers of a node | Search p99, ms | Edit p99, ms | Failed searches | The nodes' cores |
| --: | --- | --- | --- | --- | --- |
| 17,000 | 3, free | 1,591; 244; 226 | 294; 181; 172 | 34,683; 7,175; 3,422 | 28.2; 25.6; 25.8 |
| 17,000 | 2, pinned | 152; 235; 136 | 115; 164; 189 | 1,911; 12,274; 501 | 24.6; 25.1; 25.0 |
| 19,000 | 2, pinned | 289 | 162 | 28,671 | 26.8 |
| 25,000 | 2, pinned | 1,305 | 285 | 134,923 | 26.4 |

So the peak is far off on this build. The first run met the load's merges. Why these runs are so much worse than the trial is not known: they had a higher rate, cold caches, and the day's other changes.

## The choice

- The launcher gives each node its share of the cores rounded down, where it rounded up, and pins the workers if all fit. Twelve nodes on 32 cores so have 24, and flushes, merges and applying float over all.
- Every other thread frees itself as it starts, since it inherits the core of the worker that started it. So does a worker's thread when it leaves for long work.
- A node that is started by hand pins nothing unless `EPOCHAL_WORKER_CORES` says so. It cannot know whether the machine is its own, and a pinned worker cannot leave a core that another program takes. That loss was not measured.

## Trials without other mechanisms

The same runs switched other things, each in half of the slots. These are percentages, and an effect of under twice the error may be chance.

| Without | Twelve nodes at 15,000: p99 | Cores | The rig at 3,500, with stalls: p99 | Cores | Outcome |
| --- | --: | --: | --: | --: | --- |
| The standard error | 18 | 1.0 | 3.2 | 1.2 | |
| The ranges' later start | | | -1.3 | -0.7 | **Deleted.** It had gained 13% (error 9.5) [before](the-rig-and-the-tail.md#a-trial-without-each), and lost in an overload. |
| Declining | +22 | +1.1 | -0.7 | -1.9 | Kept. Beside a frozen node the p99 was 66 ms without it (29 to 115), and 45 with it (25 to 63). |
| Early copies of steps | | | **+22** | -1.8 | Kept |
| Early copies of fetches | | | +2.0 | +0.2 | Kept. The rig has one partition, and a story of the simulation needs them. |
| The estimate of excess delay | | | +4.8 | -0.7 | Kept |
| Spreading steps | +10 | +0.8 | +4.9 | -0.6 | Kept |
| Joint fetches | +21 | **+2.6** | | | Kept |
| The third member in a full wave | -11 | -1.4 | | | Kept for a member whose network is slow, which only the simulation has |
| Starts | -6.5 | +0.1 | | | Kept. They are for three nodes in an overload, which was again not run. |
| Haste | -7.8 | -0.7 | | | Kept. It is for clients that wait for each answer, and the main job has none. |
| **With** copies only to a replica whose line is under 0.3 ms | | | -0.4 | -0.6 | Not taken. Beside a frozen node the p99 was 116 ms. |
| With a slowdown of 16 | | | -1.2 | -0.2 | Not taken |

The gateway's relay, the lanes and the mechanisms that limit writes have still had no trial that brings them into play.
