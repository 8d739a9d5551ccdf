# One request path

> **In short.** A node no longer behaves differently when it has a worker for every core. What it did between machines costs twelve nodes on one machine 1 to 2% of their CPU, so it now does that everywhere.

**The problem.** `has_own_cores` was true if `--threads` was at least the number of cores. It changed the pace of epochs, the waves, speculation, hedging and the connections. So one flag silently changed
a node's behaviour, and no benchmark or fault test on one machine ran the path that a large cluster runs.

**The trial.** Each part was switched by itself, in half of 32 slots of 2.5 s: `bench/rig/run --layout shared --listings 1000000 --rate 12000 --independent`, on 32 quiet cores. These are percentages.

| Turned on | Search p50 (6.8 ms) | p99 (19.9) | Edit p99 (92) | The nodes' cores (20.9) |
| --- | --: | --: | --: | --: |
| The standard error | 4.2 | 4.6 | 5.4 | 0.5 |
| Shorter epochs | -4 | -7 | -10 | -0.5 |
| Waves at most 2 ms apart, not 5 | **-18** | -9 | +2 | +0.1 |
| Speculation | -7 | 0 | **+23** | **+1.1** |
| Replies are written at once | +4 | -1 | 0 | -0.3 |
| Calls are written at once | -1 | -6 | +1 | 0.0 |
| A step is offered to other workers | -4 | -9 | -2 | -0.5 |
| Early hedges, and moving calls by degrees | +5 | 0 | +2 | +0.9 |

Runs at 24,000 and 27,000 a second were overloads, and say nothing.

**The choice.** An explicit setting would have kept two paths to test, for one or two percent. So it is gone:

- Connections write at once, steps are spread wherever there are several workers, and routing is the same everywhere.
- Waves are at most 3 ms apart. That is between the two old bounds.
- The shorter epochs are gone. They [cost searches a tenth of their p99 at 400 million listings](../scale/settings-between-machines.md#the-effects-at-400-million).
- Only speculation has a real price, so it goes by a fact: a gateway does not speculate if all three members are on its own machine.

**Near the capacity.** The programs from before and after this change and [the next](the-rig-and-the-tail.md) took turns at 17,000 a second, in the same layout. The later one also had a few minutes' other changes.

| Three runs each | Search p50, ms | p99 | Edit p99 | The nodes' cores |
| --- | --- | --- | --- | --- |
| Before | 11.5, 16.3, 9.7 | 39, 56, 27 | 135, 204, 103 | 22.8, 22.9, 22.9 |
| After | 11.2, 10.4, 10.0 | 32, 34, 28 | 115, 146, 105 | 23.3, 23.2, 23.5 |
| After, with waves 5 ms apart | 11.3, 11.3, 10.9 | 37, 29, 29 | 119, 102, 105 | 22.9, 23.0, 23.3 |

So it costs 2% of the CPU there, over half of it for the closer waves, and the times are no worse. The capacity itself was not searched for.
