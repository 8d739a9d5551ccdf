# Tiers of tests, and the `perf` profile

> **In short.** `cargo test --workspace` leaves out the two suites of simulated clusters, which CI runs by name. Long tests use `--profile perf`.

**The problem.** The README's test command took a newcomer 192 minutes of CPU. And nothing ran the slow reproducers or the checkers regularly, since the only optimised build took ten minutes on 32 cores.

## Where the time went

Each test program was run by itself, under `time`, on a crowded Xeon with 32 cores. The build had no debug information, and its dependencies were built already.

| Part | Minutes of CPU |
| --- | --: |
| Building the workspace's tests | 45 |
| The simulator's stories and seeds | 58 for the first 237 of 311 tests, when the run was stopped |
| Jobs in simulated clusters | 8.9 |
| The generated searches | 5.0 |
| Real processes, of which 42 tests failed at once, in the middle of retiring version 8 | 3.3 |
| The store's model | 3.3 |
| The exhaustive models | 2.8 |
| All others | 4.7 |

The guess had been that the 690 tests of real processes were the cost. They mostly wait.

## The options

| Option | Verdict |
| --- | --- |
| Fewer seeds for each story | It weakens fault tests, and was not tried. |
| `cargo test`, with only the product's crates as default members | Cargo would then choose features for another set of packages, and CI, which needs both commands, might build much twice. Not tried. |
| **`test = false` on the two simulated suites, under one name** | Chosen. One set of features and one build serve both commands, and `--all-targets` still lints them. |

The price is that a newcomer's command no longer runs a cluster under faults. [CONTRIBUTING.md](../../CONTRIBUTING.md#building-and-testing) has the times of each tier.

## The profile

`perf` is the first row of [the release build's options](../request-path/the-release-build.md#the-options): 16 units for a crate, no LTO and no guiding profile. The compiler's wrapper tells it from a release by the number of units,
since Cargo does not pass a profile's name.
