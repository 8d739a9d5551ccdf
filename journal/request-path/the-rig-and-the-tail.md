# The tail on the rig: merges, copies and the choice of a replica

> **In short.** Merges get only spare cores, dear passes are never sent twice for being late, and a copy that loses is cancelled. On [the rig](../../bench/rig/README.md), beside merges that never rest,
> that took the p99 from 290 ms to 24. Refusing the dearest first and staggering merges gained nothing. Copies are still 3 to 6% of the passes' work, where the aim was 2.

**The problem.** At 400 million listings on 255 cores [the peak had a p99 of 110 ms](../scale/settings-between-machines.md#what-limits-it), and slow searches had mostly waited at a replica.
A study with a queueing model blamed niced merges, and copies of dear passes that nothing cancelled.

All figures are of the rig on 32 quiet cores, in slots of 2 to 3 s. Its merges are stand-ins, so they measure the priority and not the store. The referee's verdict was `ok` in every run.

## Does the rig show the problem?

These are of `2b7d3b66`, with three slots for each cell: the p99 in ms, and the share that was refused.

| Searches a second | 2,500 | 3,500 | 4,500 |
| --- | --- | --- | --- |
| No merges | 40 | 39 | 65 |
| Niced merges | 146 | 290; 2.4% | 418; 18% |
| Those, and a frozen node | 226; 1.4% | 330; 9.1% | 544; 29% |
| **Merges at `SCHED_IDLE`** | 43 | 47 | 170; 0.1% |
| Those, and a frozen node | 48; 0.02% | 108; 0.06% | 152; 5.7% |

So it does, and somewhat more harshly than the real cluster, since its machines have three cores and not five. At 3,500 the idle merges got 0.6 of a core each.
**Second copies were 13 to 22% of the passes' work, even in a calm run.** Presumably a range that waited its turn sent no heartbeat, and so was taken for stuck.

The study's own rig had one group, with the gateways on its machines. Every step would then have been a node's call to itself, which is never hedged early. So this one has two groups, and gateways apart.

## Merges

A thread cannot leave `SCHED_IDLE` without a privilege, and on a full machine it gets 0.3% of a core.

| For a merge that falls behind | |
| --- | --- |
| Raise its priority | It needs `RLIMIT_NICE`, which containers lack. |
| Stay niced, and sleep at each break while steps wait | It could be hurried at any time. But it sees neither other processes nor the network's threads, and reacts only at a break. Not built. |
| **Give it up, and begin again niced** | Built. It is given up once it has waited 5 s more than three times what it has run, so little is lost. The node's merges are then niced for 30 s. |

A table that has four segments too many is merged niced from the start. No merge rests any more. Its rests took the store's lock every millisecond, which a thread that is put off its core at any moment must not do.
It can still hold a lock of the kernel's or of the writeback queue for a moment.

One real node shared two cores with three processes that never rest, and took 4,000 edits a second for 65 s. Three merges were starved and began again, no request failed, and the verdict was `ok`.
The longest gap between acknowledgements was 489 ms, and whether a merge had a part in it is not known.

## Hedging and routing

The study proposed to hedge by the plan's estimate of a pass. There is no good one, and a range's wait would still have passed for lateness.

| To keep dear work from being done twice | |
| --- | --- |
| An estimate in the plan | Lengths of lists say little, since most passes end early. |
| A copy gives up after 3 ms | The dearest 7% of the passes would waste 14% of all work. Reckoned. |
| **A pass says once that it is dear** | Built. It does so after 2 ms, or when it deals out ranges. Its caller then cancels any other copy, and sends another only on silence. Ranges are never hedged early. |

`Routes` now has one estimate for each node (`estimates.rs`) and one pool of credits (`hedging.rs`). Heartbeats, busy marks, the two thresholds of slowness, the lot for trying a slow node again, and the stragglers' own credits are gone.
A step is declined only if its caller knows of a spare replica. The study wanted every frame to carry its sender's line. Replies already have that in their timing, so no frame was changed but for `Cancel`.

The old and the new program took turns, three runs each, at 3,500 a second and **both with idle merges**:

| p99 (p99.6), ms | Old | New |
| --- | --- | --- |
| Nothing else | 86 (115), 57 (85), 48 (64) | 25 (34), 24 (29), 24 (30) |
| Machines stall | 56 (76), 52 (72), 64 (86) | 29 (40), 28 (37), 27 (37) |
| A term node is frozen | 139 (175), 101 (131), 115 (160) | 43 (67), **65** (86), 46 (68) |
| Copies, of the passes' work | 13 to 18% | 3.1 to 5.7% |
| The nodes' cores | 11.5 to 12.6 | 10.8 to 11.5 |

Nothing was refused on either side. One more run of the new program had 22.0 ms without merges, 24.9 with idle ones, 26.8 when a machine also lost a core, and 83 with niced merges.
So both changes are needed. With a frozen node, one run of three missed 50 ms.

## A trial without each

[A trial build](trials-without.patch) switched 22 things, each in half of 64 slots, at 4,000 a second with idle merges and stalls. Half of all mechanisms were off at any time, so the mean p99 was 66 ms.
These are percentages. **An effect of under twice the error may be chance, and two switches that act together can pass for a third.** That must be what happened to the lanes, which carry nothing large here.

| Without | Search p50 | p99 | Edit p99 | Cores | Outcome |
| --- | --: | --: | --: | --: | --- |
| The standard error | 4.2 | 9.5 | 3.7 | 1.9 | |
| Cancelling | **+10** | **+36** | +3 | **+4.6** | Kept |
| A dear pass's word to its caller | +7 | **+33** | +4 | **+5.2** | Kept |
| The estimate of a node's line | +7 | **+20** | -1 | +1.8 | Kept |
| The estimate of its excess delay | -2 | -7 | +4 | -0.9 | Kept for a node whose network is slow, which only the simulation has |
| Ranges on other replicas | +6 | +17 | 0 | -0.8 | Kept |
| The ranges' later start | +4 | +13 | +4 | +0.9 | Kept, on weak evidence |
| Declining | +2 | -5 | -5 | -1.7 | Gains nothing, here or in that closer look |
| Early copies of steps | 0 | **-19** | -6 | **-6.5** | Kept. [A closer look](#a-closer-look-at-copies) did not bear this out |
| Early copies of fetches | -4 | -6 | -4 | -0.9 | Kept, since a story of the simulation needs them |
| Spreading steps over workers | +3 | +7 | -4 | -1.8 | Kept |
| Speculation | **+18** | -8 | -5 | **-6.6** | Kept. Half of the time it lacked the notice, which makes it dear |
| The notice | **+17** | **+35** | -7 | **+6.7** | Kept |
| Regulars | +3 | +3 | **+14** | -0.4 | Kept |
| A gateway's timing | -3 | -7 | -2 | -2.1 | Gains nothing at the p99. On a shared machine it took 7% (error 3.5) off an edit's median |
| The pace, for a fixed 25 ms | -6 | +8 | -1 | -0.9 | Kept: at this load it chooses about that anyway |
| Waves | -2 | -1 | +1 | -0.4 | They hardly act with one partition |
| Joint fetches | -4 | -6 | -1 | +0.3 | Likewise. On a shared machine they saved 1.8% of the CPU (error 0.5) |
| Starts | +1 | -3 | +2 | -0.5 | They are [for three nodes in an overload](turns-by-rate.md), which was not run |
| Lanes | -8 | -19 | -2 | -1.8 | They are for large replies, of which there were none |
| **With** a slowdown of 16, not 4 | **-9** | -4 | -1 | +0.9 | Not taken |
| With one slot for each worker | -4 | +1 | +2 | +1.0 | Not taken |
| With a yield at every pause | +5 | **+19** | -2 | **+4.4** | Not taken |

Haste, the two relays and a node's calls to itself had no trial: the rig does not bring the first three into play.

## A closer look at copies

These are plain variants, with all else on, at 3,500 a second with idle merges. Each cell is three slots: the p99 in ms, and the copies' share in percent.

| | Stalls | Stalls again | A frozen node |
| --- | --- | --- | --- |
| As built | 29.3; 4.5 | 26.7; 5.8 | 42.5; 4.5 |
| No early copies of steps | 33.1; 3.7 | 29.0; 1.4 | 40.6; 2.4 |
| **Copies only to a replica whose line is under 0.3 ms, not 3** | 26.2; 4.0 | 24.3; 4.2 | 34.4; 2.9 |
| One step in 50 is late, not one in 20 | 28.5; 3.5 | 29.2; 2.7 | 38.0; 4.5 |
| Both | 29.7; 1.8 | 30.0; 3.2 | 32.0; 3.5 |
| No declining | 27.7; 5.2 | 27.2; 6.0 | 39.4; 3.7 |

The third row was better all three times, though within the spread of the slots. It came too late to be tested with the rest, and is `calm-copies` in [the trial build](trials-without.patch).
Without declining, the simulation's `overload`, `tail`, `probes` and `waves` stories came out as they did with it.

## What lost

At 5,000 a second with a frozen node, which is an overload, three slots each:

| | p99, ms | Refused |
| --- | --: | --: |
| With [the dearest refused first](refusing-the-dearest.patch) | 222 | 2.9% |
| Without | 205 | 2.4% |
| With a slowdown of 16 | 208 | 1.3% |
| No later start for ranges | 137 | 2.1% |
| No declining | 162 | 3.3% |
| No estimate of lines | 165 | 5.8% |

All rows but the second had the dearest refused first. That rule refused a pass at the moment when it was cut into ranges, once a line had stood for 200 ms. It gained nothing, and is gone.
The larger slowdown may only have pushed its backlog into the next slot. In an overload the ranges' later start lengthens the p99, since about one search in thirty has ranges.

**Staggering merges by zone** gave 22.8 ms against 24.9, while the merges got a third of the work done. So it was not built. It might still help where merges page, which the rig does not show.

**Two stories of `overload.rs` ended up on an edge,** since fewer searches are refused: one wanted at least one refusal with steps of 10 ms, and one was expected to fail at 7 ms beside a frozen node.
Each passed or failed by the build. The first keeps its load and its ceiling, and has a second load of 14 ms for the floor. The second is now at 9 ms, and the story that must pass has 6 ms beside its 4.
Over four to six seeds, no search was refused at 10 ms, and 38 to 201 at 14. Beside a frozen node none was at 6 or 7 ms, and at 9 over 300 were in half of the seeds, the story's among them.

## A gateway that stalls

It goes by how late a timer wakes it, and not by its searches' times, since those say nothing once the balancer has left it. With one of three gateways stopped for 20 ms in every 100, HAProxy left it within 3 s
and came back 7 s after the stalls had ended (`haproxy_keeps_a_stalling_gateway.py`). On a busy machine, one client's p99 was 23 to 31 ms with the old program, and 11 to 18 with the new, against 12 to 14 without stalls.

## What to do next

1. **Take `calm-copies`,** and run the simulation on it.
2. **Delete declining,** and run the whole simulation and the fault table. The estimate of lines seems to have taken over its work.
3. Try the slowdown of 16 in slots of 10 s.
4. **Find out whether merges without rests can hold up edits.** At 400 million listings, a minute after a restart and beside the load's merges, edits took 3 s each for 40 s. Nothing shows the cause yet.
   Look for "too few spare cores" in the nodes' logs, and at the disks of the document nodes, whose merges used to rest for three quarters of their time.
5. Idle replicas and empty epochs are as dear as they were. A group repeats its report every 500 ms, and logs and syncs every epoch.
