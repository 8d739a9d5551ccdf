# The fixed costs of a search, once more

> **In short.** Five small changes took about 5% off what a search costs outside its passes, and a sixth takes 5% more off small nodes. **The budget of 0.3 ms is missed:** it is 0.42 ms here, where it was 0.44.
> No one thing has over 4% of it, and the change that removed the most copying gained nothing.

**The problem.** A search's HTTP, JSON, planning, calls, wake-ups, round and fetch take 0.4 to 0.5 ms. On one machine at 10 million listings that is about as much as its passes.

**The method.** Two clusters of twelve nodes, each with 300,000 listings, ran side by side on the same four cores of a crowded Xeon. The referee sent one gateway of each 1,400 searches a second, which is a gateway's
rate at 17,000, and no edits. Both were `perf` builds with frame pointers. The figures are the workers' sampled µs for a search, kernel included, without the passes. Runs differ by a tenth, but the two sides of one run by only 1 or 2%.
Only a later run, beside edits, compared answers with the oracle: 200, which were right. **Nothing was measured in a release build or on a full machine.**

## Where it goes

These are shares of the workers' time before the changes, with five hits a search. The passes had a seventh.

| | % |
| --- | --: |
| The kernel: sending, receiving, waiting and waking | 23 |
| HTTP, and the layers of a read around its search | 11 |
| Parsing the body, copying its tree, and compiling the query | 8 |
| Planning and merging | 6 |
| Routing steps and fetches, and the connections' own code | 9 |
| Encoding and decoding calls | 5 |
| The partitions' fetch | 5.5 |
| The watermark's rounds, at the gateway | 2 |

A source is filtered in 0.37 µs in a loop, and in 1.3 in the node. In an overload, with hundreds of reads to a wave, the gateway's part was still 0.2 ms a search, so larger waves do not warm it.

## The changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| A node of less than 2G maps its code in huge pages. It had turned them off for its whole process. | 662, 650 and 668 µs against 628, 618 and 629. Larger nodes showed no difference between the same two builds. | The heaps had no more huge pages than before. |
| Within one machine, a full wave's round asks two members and not three. | [An earlier trial](pinned-workers.md#trials-without-other-mechanisms) gave 1.4% of a full machine (error 1.0). | The median search was 0.4 ms longer, of 8, with all the changes. A member that freezes holds up one round for the hedge's delay, as at a quiet gateway. |
| A filter of a few plain names has a loop of its own, and numbers and strings are passed over by blocks. | 274 ns against 363 in a loop. In the node, a fifth of the filtering, or 0.5%. | |
| A step that only looks up a few terms is answered by its connection's task. | 3 to 4 µs | It holds up the calls behind it for as long. |
| Headers' names are not parsed for each request, and a short read shows that its socket is empty without a `poll`. | 0.5%, by their samples | |
| An empty later page seeks no `max_score` if its total is 0. | Not timed apart. It spares 2% of the main job's searches a second search here, and fewer in a large index. | |

All but the first together gave 427, 423, 430 and 402 µs, against 440, 457, 458 and 419. That was with fewer words a search, and so nine hits, and the newer build also had other work's first changes to passes and liveness. Soon after its load, and before a restart, it had gained from nothing to 5%. None of them changes what an edit, a merge or a stored byte costs.

## What lost

| Idea | Outcome |
| --- | --- |
| [Futures are made in place on the heap,](boxing-in-place.patch) and rare ones outside their caller's frame. A search's frames were 160 KB deep, and each page of them is touched at every poll. | The frames shrank by a third and `memmove` with them, but the gateway took 224, 230 and 209 µs against 224, 227 and 209. The misses moved to whatever first used the memory. |
| [A round's end does not wake the reads that wait for the next,](waking-by-round.patch) which spares most reads one poll. | 447, 444, 433, 440, 455 and 463 µs against 442, 442, 428, 435, 447 and 453, through two gateways each |
| A blob's tokens are copied as their codes are read, in one loop. | 460 ns against 646 with a warm codebook, but 2.0 µs against 0.9 with one that had left the cache. |
| Two loops as now, with fewer instructions | 15% warm and 7% cold, which is a thousandth of a search |
| The program's constants in huge pages too | They stayed in small ones. |
| One worker a node, so that no request changes cores | The gateway's part was the same. A first gain of 15% came largely from scrubs and merges, which the processes' totals had included. |

## Not built

- **The query's tree is copied** for each attempt of a read, which takes 1%. To parse it again instead would tie every user of a body to its text.
- **The referee** takes 60 µs a search. Half of it is the kernel's, and no function has over 5%. One loop of events in place of its threads might save a core in 32.
- **The layout of the code** is what could help all of it. The release build could try splitting cold blocks from hot functions, which needs its profile.

## The steps' CPU time

`work_in_micros` is wall time. A thread's CPU clock is a system call, and a field for it in each reply would need a cluster version. So each node times one stretch in 17 by both clocks, and `step_seconds_total` has the sums.
Unlike `work_in_micros`, they include the copies that lose. `machine report` divides them by the searches, and misses the steps of nodes that are no gateways.
