# Surges, flash sales and long runs under the referee

> **In short.** The referee, which drives and checks a cluster from outside, can vary its traffic without giving up a check. `bench/scenarios` judges the
> history afterwards.

**The problem.** The referee sent one rate for a minute or so. Overload, hot terms and version pileup need a surge, a
flash sale and half an hour with a point in time, and none of them may give up a check. The referee only learnt to vary
its traffic. [`bench/scenarios`](../../bench/scenarios/README.md) judges the history afterwards, as the fault table does.

## A flash sale that the oracle can follow

The oracle stores no listings: each is a function of its id and revision. A sale depends on time, which is neither.

| Option | Verdict |
| --- | --- |
| A table of which revision put each listing on sale | Not built. It would go into the state file, the oracle and the read-back. |
| A workload whose every tag edit may add the tag | Not built. It needs its own load, and the tag would spread at no chosen time. |
| The sale's number in the revision's high bits | Chosen. No check changed, and one load serves 127 sales. |

## Offering 60,000 searches and 144,000 edits a second

Against a stub that answers 429 at once, with 12,000 client threads, for 12 s on a machine that was busy with other work:

| Allocator | Edits never sent | p99 wait to send an edit | Memory |
| --- | --- | --- | --- |
| glibc | 79% and 42%, in two runs | 6.7 and 6.3 s | 0.6 GB |
| glibc, with arenas that grow 64 MB at a time | none, in two runs | 479 and 51 ms | 0.8 and 0.5 GB |

The first guess was a lack of CPU, or the cost of making listings. Making only the fields that an edit sends was kept,
but the first row already has it. The threads' wait channels showed the cause: the history grows all the time, glibc grows
an arena by one `mprotect` for each page, and the other threads wait for its lock. With that gone the load takes 3.5 to
3.8 cores. mimalloc was tried at a tenth of the rate, and took 19 GB for the same threads, probably in huge pages.

A surge counts what was sent and completed by the time that it happened, not by when it was due. Otherwise a load that
fell behind, and caught up afterwards, would look complete.

## Checking half an hour

45 million searches and 108 million edits were expected to need a packed history, or checking in parts. They do not.
`cargo run --release -p referee --example check_cost` makes up such a history and checks it in 17.5 GB and 1,000 s of
CPU, making it up included. Most of that is the oracle's pass, which uses every core, so 32 free cores should take under
two minutes. That is an estimate: on the busy machine the checks got less than two cores, and took nine minutes.
