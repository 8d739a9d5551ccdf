# Wake-ups, and the tail of a search

> **In short.** Between machines, the slowest fetches go to a second replica, and a page waits for no wave if none has just left. What a search costs
> outside its steps was **not** halved. Below saturation that cost is wake-ups, and at saturation it is spread over code of which no part has a tenth.
>
> **Since then.** [Steps are hedged too](stalling-machines.md).

**The problem.** Around its steps a search took about 500 µs at saturation, against a budget of 180. Twelve nodes took 22 cores at 8,000 searches a second and 24 at 16,000. At 400 million
listings on separate machines, the fetch was a search's largest wait: 10 ms, with a round trip of 2.5.

## Where the CPU goes

One run on 32 quiet cores had 12 nodes, 5 million listings, and 8,000 searches a second with their edits. The nodes took 21.5 cores, the workers 14.2 of those. Workers were given a core 68,000 times
a second, and on average 5.5 of them were waiting for one while 8.7 cores were idle. A search's time was 46% the watermark with its wave, 27% the fetch, 13% the network and 6% work.

All else was measured on a crowded machine, with 12 nodes, 1 million listings, no edits and no LTO. One build took anything from 395 to 1,276 µs a search:

| Searches a second | µs a search | Workers' turns on a core, for each |
| --- | --: | --: |
| 6,000 over 12 gateways, in short waves | 1,075 to 1,276 | 6.2 |
| 8,000 over one zone's 4 gateways, in short waves | 665 | |
| 8,000 at one gateway | 395 | |
| 8,000 over 4 gateways, on a full machine | 400 to 440 | 1.7 |

So a wake-up costs something like 100 µs, mostly in cold caches, and nothing spins. A full machine does away with most of them unasked, which is why the cores in use hardly grow with the rate.

These are the shares of the last row's 438 µs, from sampled stacks:

| | |
| --- | --: |
| Steps | 28% |
| The kernel: sockets, waiting and waking | 20% |
| The partitions' fetch, half of it decompressing | 8% |
| Planning and merging | 5% |
| Parsing JSON, copying the query's tree and freeing both | 4% |
| Coding steps, hits and documents | 4% |
| Making a query of the tree | 2% |
| Writing the page | 1% |
| HTTP, futures, admission, routing, the runtime and background work | 28% |

A borrowing parser, flat hits and ready pages could together save part of 9%, so they were [again](the-way-of-a-search.md#not-built) not built.

## What was changed

**Stragglers** (`replica/routes/stragglers.rs`). A fetch went to a second replica after 20 ms if the first was silent, and after 80 if it was only slow. Now, on a node with its own cores, the slowest twelfth do, within
a ration of a tenth. A node that loses such a race is passed over until it next answers. Shunning it for 300 ms, as after an ordinary hedge, would keep every node shunned. Steps are left out, since a late
one is usually a dear one.

These are a page's times in the simulator, in ms, for three seeds. In a stall the zone's document node is frozen for 18 ms of every 198.

| | p90 | p95 | p99 |
| --- | --- | --- | --- |
| No stalls, before | 7, 8, 8 | 10, 11, 11 | 18, 18, 16 |
| After | 7, 7, 7 | 9, 9, 10 | 14, 14, 14 |
| Stalls, before | 11, 10, 11 | 15, 15, 15 | 20, 20, 21 |
| After | 7, 8, 9 | 10, 11, 11 | 17, 19, 19 |

It has not been run between machines. It does nothing for a gateway whose relay stalls, as the first form of the test showed by giving the same figures with it and without.

The others were reasoned, and **no gain is claimed for them**:

- **A speculative read's page** waited a whole gap from the first page's arrival. The gap now counts from the last departure, so fetches leave no more often, and a page that finds none within a gap leaves at once.
- **Before a record is applied on a worker,** another is woken. The runtime wakes none for a single task, so nobody read the node's sockets for those milliseconds.
- **A pass that no other step waits for** yields at every fourth pause. The runtime takes a task that has yielded up again only when its worker is idle or has run 61 others.
- **A hit holds two sort values in place.** Since ties go by `_seq_no`, every hit had taken an allocation where it was made and another where it was decoded.

## A second copy went to a zone that was cut off

`searches_stay_quick_from_the_moment_that_another_zone_is_cut_off` failed on one seed, with a p99 of 60 ms against 50. Long after the cut, a packet to the gateway's own replica was late, and the second copies went
to the lost zone, so those reads waited twice. There were three causes:

- The replicas were put in order only if the first was in doubt. So a second copy could go to one that was known to be silent.
- Another zone's replicas are seldom called, so nothing had found them silent. Now a silent member of the coordinator puts its zone last.
- A member that both others outran was never suspected. Now it is, once a call to it is overdue.

| 100 seeds | The highest p99s, ms | Steps that a silent replica of another zone held up, over 60 ms after the cut |
| --- | --- | --: |
| Before | 60, 50, 48 | 188 |
| With the second cause mended | 68, 60, 48 | |
| And the third | 61, 60, 53 | 174 |
| And the first, on a later commit that also has the stragglers | 48, 39, 37 | 38 |

The third row passed the test's own six seeds, by chance. Only the hundred showed that it had mended nothing yet.

## Tried, and no better

The variants took turns every 2 s, three times each, on a full machine. So they say nothing of one with idle cores.

| Change | µs a search in the workers | p50, ms |
| --- | --- | --: |
| None | 515, 394, 422 | 17.6 |
| Waves 5 ms apart | 415, 334, 428 | 14.6 |
| 10 ms apart | 466, 357, 420 | 22.6 |
| That, asking only two members | 380, 452, 397 | 60.4 |
| An idle worker naps for 0.5 ms before it parks | 423, 340, 475 | 17.3 |

- **Workers that may preempt, with short time slices,** were lost in the noise.
- **Polling the sockets after 13 tasks, not 61.** Two nodes of two workers ran side by side, with a search of 10 to 15 ms among cheap ones. It took 61 against 60 ms, and in an overload 63 against 69.
- **Spare workers that rest until a backlog stands** ([the patch](resting-workers.patch)) are the one idea that aims at the wake-ups. The first form hung: a worker woke from the sockets and went to rest, while the one that
  was to watch them had already parked elsewhere. The patch has the last running worker park, which should cure that. It was never measured.
