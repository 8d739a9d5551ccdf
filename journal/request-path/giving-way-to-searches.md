# Giving way to searches

> **In short.** While a group applies an epoch, its searches wait without holding a thread, and partitions apply at a low priority unless they fall
> behind.
>
> **Since then.** The pause [is gone](striped-memtables.md). Work that holds the memtable's lock [runs at normal priority](../overload/a-share-for-applying.md#a-surge-of-everything-again), and profile-guided
> optimisation [was built](../search/fixed-costs.md#what-was-changed). Partitions [no longer give way](../writes/where-an-edit-waits.md).

**The problem.** At 17,000 searches a second the searches' p99 was 93 ms, while 14% of the machine was idle. So capacity was
being lost to waiting as well as to work.

**How it was measured.** This machine's speed drifts by 60% within minutes, as its other threads get busy, which had defeated
[earlier comparisons](tuning-a-crowded-machine.md). So a throwaway build read its settings from shared memory, and they were
switched every 2 s, in random order, within one run. The cluster was a model of the real one: six nodes and the referee on
12 threads, with 3 million listings. Counters in the same build said who waited for what.

- **Not for a replica that is behind.** One step or fetch in a thousand found its epoch not yet applied.
- **For the memtable's lock.** The workers spent 0.4 to 0.7 s of each second blocked on it. A group applies an epoch in pieces of
  512 terms, and lets the lock go after each. But it takes it straight back, and a step needs it dozens of times. So for the
  milliseconds of each epoch, steps stood still, and each held a thread that other requests needed.

## The options

At 10,500 searches a second, seven slots each. The p99 is the median of the slots'. All but the first have applying and
merging at a low priority.

| Option | Blocked, ms a second | Cores | Search p50 | p99 |
| --- | --: | --: | --: | --: |
| As it was | 438 | 8.61 | 10.1 | 35 |
| Only the low priority | 497 | 8.81 | 10.8 | 42 |
| The lock is handed over fairly after each piece | 529 | 8.59 | 9.8 | 31 |
| Steps wait, without a thread, until the group has applied | 22 | 8.37 | 8.6 | 26 |
| The same, and the group applies on the worker that fetched its record (**kept**) | 18 | 8.20 | 8.3 | 24 |

A memtable that needs no lock would let steps run meanwhile. It was not built: it takes much unsafe code, and the pause is a
few milliseconds in forty. A record of over 512 KB, as from a huge bulk, is still applied beside the steps.

The priority shows only once the machine is full. At 11,500 a second, with the pause, a partition's applying and all merging at
normal priority gave a p50 of 33 ms and a p99 of 118. Niced, they gave 16 and 60, and the edits' p99 was 250 ms both ways. Searches
have 50 ms and edits 250, so edits should be the ones to wait.

But a priority yields to strangers too. Beside several compilers, a cluster then took only 60% of the edits that it was sent. So a
partition that has two more epochs waiting applies at normal priority until it has caught up.

Priorities need the nodes of a machine to be scheduled together. The launcher used to give each a session, and Linux shares the cores
equally among sessions, whatever their threads' priorities. It now gives each only a process group.

## Tried, and no better

| Change | What came of it |
| --- | --- |
| The program's code in huge pages | Two clusters side by side: CPU in the ratio 0.91 and 0.94 before, and 0.94, 0.98 and 0.94 after. |
| Holding calls back for a millisecond, to share a write | 3.4 writes a search, not 5.0, for the same CPU and 3 ms more. |
| Each node bound to two cores | 4% less CPU, and a p99 of 73 ms against 35. |
| Time slices of 0.5 or 10 ms, and waking with preemption | Within the noise, or worse. |
| Watermark rounds 1 ms apart, not 5 | A p50 of 3.1 ms, not 6.3, for 15% more CPU. At 8 ms nothing more was saved. |

On the whole machine, with 10 million listings at about 24,000 a second, none of these moved the p99 beyond the noise either:
preemption, short slices, partitions on idle cores only, nodes bound to six cores, and the zones' pauses 6 or 10 ms apart. Epochs of
20 ms were worse, and so was doing without the pause (a median slot of 101 ms against 81). Five threads a node gave 47 ms against 61
with three, in one pair that was not alternated, so that was left alone.

## Where the time goes now

The model cluster at 9,500 a second with 4 million listings, on "Record what profile-guided optimisation would gain", which
is before the last of the work on [steps](../search/cheaper-steps.md) and [writes](../storage/writing-less.md). Of the nodes' CPU:

| Searching groups | Applying edits | Flushes, merges, logs | HTTP | Gateway | Calls and waking | Fetching | Other |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 26% | 23% | 8% | 12% | 10% | 15% | 4% | 2% |

## A gain that was left

**Profile-guided optimisation saves a tenth of the CPU.** Two clusters ran side by side at 3,500 searches a second, five
times, with and without it (thin LTO, trained on another seed of `peak.toml`). With it they took 4.40, 4.53, 4.29, 4.16 and 3.91
cores, and without it 5.12, 4.69, 4.44, 4.65 and 4.81. A profile cannot be committed, since it names functions by hashes that
change with the compiler and the crates' features. So it would be a second, three times longer way to build, and the figures
would not be those of `cargo build --release`. Whoever makes release packages should use it. Stop the nodes with SIGTERM when
training, or they write no profile.

## Wrong guesses

- **That handling a request was slow for want of address translations.** Parsing a search takes 11 µs here, and huge pages
  for the code changed nothing. What does change it is whether the machine's other threads are busy: the same load took 0.77 ms
  of CPU a search at one moment, and 1.23 ms at another.
- **That a cache of results would pay.** Half of the benchmark's searches repeat a phrase, but filters, order and page are drawn
  anew each time, as they would be for real shoppers. That was read from the generator, and no cache was built.
