# The release build

> **In short.** `cargo build --release` is guided by a profile that is kept in the repository, and has thin LTO and direct calls. That replaces [fat LTO](the-way-of-a-search.md).

**The problem.** On 32 quiet cores, with 12 nodes and 8 million listings, 30,000 searches a second and no edits took 780 µs each, of which only 120 were the kernel's. The profile is flat, and a body of 300 bytes takes
over 10 µs to parse. So the code is slow because it is cold, and only what helps all of it can help much. But fat LTO had come to take over a quarter of an hour, so that no benchmark used it, and a
profile-guided build was a script that few would run.

## The options

| Build | Its time | Code and constants, MB | CPU, against the first row |
| --- | --- | --: | --- |
| No LTO, 16 units for a crate | 217 s on 32 cores | 82, and 66 with [the boxing](#compiling-the-search-once) | |
| Thin LTO, 16 units | 239 s, side by side with that | | The same: 23.3 cores against 23.4 for searches alone, and 23.4 to 24.8 against 23.4 to 24.7 at 19,000 with edits |
| Thin LTO, 1 unit, direct calls and a profile, with cold calls inlined as others are | 53 minutes of CPU | 108 | About a seventh less, in two short runs |
| **The same, with the usual inlining** | 47 minutes of CPU | 95 | 0.75, 0.86, 0.89 and 0.91 times for searches alone, and 0.74, 0.82, 0.90 and 0.98 with edits |

The last two rows are from a crowded machine: one cluster of 1.5 million listings had a program for each zone, and the zones were swapped between runs of 10 to 15 s. The other program had frame pointers, which flatters them a little.
The 0.86 and the 0.98 are of a run that was overloaded. Direct calls, the single unit and the profile were not timed apart. Nor was fat LTO timed on this code: on `b2e1ba4` it saved 11% of a search and 5% of an edit,
and [a profile saved another tenth](../search/fixed-costs.md).

The first build and the last then took turns on 32 cores, with 12 nodes and 6 million listings, for 5 s a figure and just after a restart. **The host took 1.4 to 5 cores, so most runs were overloaded.** No answer was wrong.
The guided build took 576 s there, beside the other's 230. No build on this page had line tables.

| Offered | No LTO, three runs | Guided, three runs |
| --- | --- | --- |
| 25,000 searches alone | All overloaded, on 21.2 to 21.9 cores | Two on 18.9 cores, with a p99 of 12 and 10 ms; one overloaded |
| 20,000 with their edits | All overloaded | One on 21.1 cores, with p99s of 34 and 119 ms, in the calmest run; two overloaded |
| 25,000 with their edits | Not tried | All overloaded |

**Direct calls.** Without fat LTO, half of the calls in a sample of the program went through the global offset table, since that is how `rustc` calls another unit when RELRO is full. Each then reads a line of data and needs a predicted target.
The compiler is now told that RELRO is partial, and the linker still makes it full.

## Making a profile last

A profile names functions by their symbols, and is silently ignored where those differ.

- Cargo mixes features and settings into every symbol, so `-p epochal -p referee` need not match `-p epochal`. `.cargo/rustc-wrapper` puts the package's name in their place.
- A private function's name includes its unit, and a crate's 16 units are numbered by size, which any edit may change. So a crate is one unit.
- A function that has changed is compiled as if there were no profile. So is one in which nothing ran 5,000 times, which also leaves the file a third of its size.

`tools/pgo` trains on the storefront's catalogue with all of its kinds, on five of the referee's workloads, and on vectors, with a seed of its own. Descriptions and vectors were added later, and their gain was not timed. **So the gain was measured on traffic like that of the training.** Other traffic may gain less,
and a branch that the training never took, in a function that it did run, is inlined less than before. Lean segments are such a case, and were not timed.

## Compiling the search once

An `async fn` is compiled again in each unit that polls it. The program had eight copies of a search's endpoint and 55 of the loop that sends its passes, and `snapshots` had every endpoint a second time.
A dozen futures are now boxed where they are made, and the program is a fifth smaller.

## Beside the build

These are shares of the nodes' samples under searches alone, from one profile before and one after.

| Change | Before | After |
| --- | --: | --: |
| Freed blocks are kept in arrays. Nine tenths of allocating was the wait for a link, in a block that had left this core's cache. Some of that wait now falls on the block's first use. | 3.7% | 1.4% |
| A source's tokens are all prefetched before any is copied | 2.3% | 1.9% |
| A memtable's sparse columns have skips | 0.8%, with edits | Not timed |
| A candidate's `_seq_no` is read once, and not three times | 1.3% | Not timed |

## Tried, and no better

The first five took turns of 5 s on the quiet cluster, at 19,000 searches a second with their edits, twice each. Unchanged, it had 3.9 to 4.6 idle cores and a p99 of 80 to 220 ms.

| | Idle cores | Search p99, ms |
| --- | --- | --- |
| Each zone keeps to a third of the cores | 4.4, 3.1 | 50, 308 |
| Each node keeps to five | 4.3, 4.1 | 126, 218 |
| Threads of low priority are `SCHED_IDLE` | 4.4, 3.7 | 112, 181 |
| Slices of half a millisecond | 4.3, 3.6 | 156, 187 |
| Workers preempt when they wake | 4.1, 3.9 | 196, 137 |

Waves up to 10 ms apart, and not 5, took 2.67 to 2.85 cores against 2.48 to 2.88, for 4,000 searches a second through two gateways of the crowded machine.

**A wrong guess** was that wake-ups and system calls were much of a search. They are a sixth. The code and the heap were in huge pages already.

**Not built.** The steps that only fetch document frequencies are reckoned at 5% of a search. A cache of them lasts for one epoch, in which a node sees about fifty words, so it would seldom spare a step.
