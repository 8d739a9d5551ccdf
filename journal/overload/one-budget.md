# One budget for every epoch

> **In short.** One pure function chooses each epoch's proposals: edits first, and then the oldest and the cheapest of the rest, which each keep a quarter. A restore no longer stalls, and a switch ends beside a hundred streams of bulks.
> **The aim of 50,000 listings a second beside the main job, with edits within 250 ms, was missed:** a load gets 20,000 to 35,000.
>
> This replaces the leader's rules in [D8](../bugs/d8-costly-bulks-stop-other-writes.md), [a nightly feed](a-nightly-feed.md) and [a large epoch's timeline](a-large-epochs-timeline.md).

## The problem

The leader paced only requests of over 450 listings. Smaller bulks, and the batches of restores and live reindexes, passed for light, so 16,000 listings could share an epoch with the edits. Each attack had added a class or a rest, in two mechanisms that knew nothing of each other.

## The design

`coordinator/server/budget/mod.rs` has the rules. The decisions behind them:

| Question | Choice | Why |
| --- | --- | --- |
| Is the budget a rate, or a window of work ahead of the watermark? | A window | It closes by itself when replicas stall. A rate would go on sealing by an old estimate. |
| Do edits count against it? | No | At the peak an epoch takes longer than any allowance for bulks, and edits would be held back for nothing. They only give it a floor, of a third of their work. |
| Are bulks of 250 paced without edits? | No | The loads of 400 million listings use them, and could not be timed beforehand. They go as they did. |
| Is a mapping's weight converted to work? | No | Its cost is not seen in an epoch's transit, and edits of an index with a large mapping would have queued behind bulks. It is a second resource of the same function. |
| How do edits avoid waiting in one batch with a paced bulk? | A gateway has a queue for each kind | |

A larger cluster may now have a larger window by its nodes as well as by its partitions: 5,400 million for 54 nodes, where it had 1,500. That is for the load with bulks of 2,000, which went a third slower than it could. **It has not been run on such a cluster.**

**The tests found two faults in the first design,** before any cluster ran it. A bulk of nearly the whole window came in among the cheapest, so that an ordinary one waited for two great ones. And an edit that took over a second let the spell of edits lapse, which opened a load's window. The old code had the second too.

## How much delay

Twelve nodes shared 32 cores and a disk, with 2 million listings, and the main job at 9,000 searches and 21,600 edits a second. Each row is one run, in which the three loads came in this order, from 5, 35 and 100 s after the first load.
The cells have the edits' p50 and p99 in ms. The searches' p99 was 15 to 39 ms, and no request failed.

| Delay, ms | Epochs for a window | Beside bulks of 99 MB | Their listings a second | Beside eight streams of 1,000 | Beside a restore |
| --: | --: | --- | --: | --- | --- |
| 60 | 1 | 95, **251** | 32,300 | 105, **437** | 124, **264** |
| 60 | 2 | 102, **320** | 35,600 | 133, **286** | 98, 234 |
| 40 | 1 | 68, 229 | 22,800 | 86, 223 | 75, 205 |
| **40** | **2** | 72, **267** | 22,800 | 95, 246 | 65, 99 |
| 30 | 1 | 73, **338** | 22,000 | 75, 211 | 59, 90 |
| 25 | 1 | 68, 229 | 22,200 | 63, 198 | 50, 79 |

The plan said 60 ms. That missed the edits' limit five times in six, and still did not reach the rate, so sellers come first.

**The window stuck at one bulk.** Three rows have the same 22,000 a second, which is one instalment at a time. Little's law gives too small a window where most of an epoch's time is fixed, so a second bulk was never tried.
The tests' model showed the same, at a quarter of its replicas' speed. After each quick epoch the window now grows by an eighth, until it has room for one batch more than was under way.

**A wrong measure.** In these runs the streams and the restore seemed to get 45,000 to 57,000 a second. But they outlasted the main job, and their time alone was counted. `feed.py` now counts only what is stored beside it.
The first two loads also fell in [the minute after a load](../writes/taking-turns-at-the-disk.md), in which edits are slow anyway.

## The partitions' throttle

Small slices could take all of the rate that the memory allows, which stalled a restore for good. Large ones now have an account at a quarter of the rate, and small ones are charged for that quarter.
With `restore_stalls_beside_writers.py`, eight restores ended in 35 s. An instalment makes small slices where partitions are many, so its gateway marks them as a load's.

Two stories needed a switch that finds no room. With its share it now ends within a second, so their documents were made thirty times as large.

**A switch of large documents could refuse itself.** By reading: a batch waited for 7 s, and a partition's debt lasts for 6.5. If staging took over half a second, the batch was given up just after the throttle had charged for it, and its next try met the same debt. It now waits for 12 s.

## Rations for a switch

A live reindex could delay each batch by a second at most, and a hundred clients keep more in flight than it follows in that time. A longer delay would make their writes time out with unknown outcomes.
So the leader gives bulks a ration, and refuses the rest at once with a 429. Requests of under ten writes always pass.
`switch_falls_behind_very_many_bulks.py` then ended after 107 s, with 1,606 of 4,326 bulks refused, and none answered later than 4.1 s. The least ration has since been doubled, as the clients got next to nothing for half a minute.

## Epochs of 70 ms

From 50 nodes on, a busy cluster pauses for 70 ms, unless that and an epoch's mean transit would pass 140. [The earlier runs at 400 million](../scale/settings-between-machines.md#the-effects-at-400-million) had 11% off the searches' p99 by longer epochs, and 3% on the edits'.
The bound was first 200. With it, edits at 400 million on 255 cores took 194 ms, and 280 to 330 at p99, which misses their limit. **The new bound has not been run.** It only gives back the ordinary pause, which is 50 to 70 ms at that size.

## A load of an idle cluster

Three nodes and the referee shared four cores of a busy machine, and loaded 300,000 listings with 16 clients. The builds took turns, twice each. The cells have listings a second.

| Bulks of | Before | After (7e58044e, which has other changes too) |
| --: | --- | --- |
| 250 | 12,100 and 18,600 | 17,000 and 16,400 |
| 2,000 | 15,000 and 10,600 | 29,300 and 30,000 |

At 400 million, with bulks of 250, the load took 1,500 s where it had taken 1,366. That has not been traced.

## Other windows

The guess was that noise keeps the window at one bulk, since each slow epoch cuts it at once and each quick one adds only an eighth. [A patch](window-variants.patch) switched between four rules on one cluster, as in the first table, with the sealer's later changes.
**The host withheld 5.6 of the 32 cores on average, and unevenly,** so the runs say more of the host than of the rules. The cells have listings a second, and the p99 of searches and of edits in ms, in the order of the runs down each column.

| Rule | Eight streams of 1,000 | Bulks of 99 MB | The streams again | The bulks again |
| --- | --- | --- | --- | --- |
| As it is | 7,300; 240, 261 | 6,400; 160, 341 | 4,700; 454, 735 | **51,900; 29, 149** |
| A slow epoch takes only an eighth | 10,600; 287, 469 | 29,700; 239, 316 | 9,100; 155, 293 | |
| The same, with a delay of 60 ms | 2,700; 2,582, 541 | 22,000; 70, 7,104 | 4,600; 707, 410 | |
| Always four bulks | 14,500; 285, 901 | 26,700; 60, 489 | 31,000; 153, 502 | |

Only the last run kept the searches' limit, and that one also kept the others, with the rule as it is. In the first, every step of an epoch was slow: 15 ms to seal it, 27 to stage, and 7 to apply at a partition. So cores were short, and the window was right to close.
A fixed window bought its rate with edits of half a second. Nothing was changed. **In the run with a p99 of 7 s, 82,730 edits failed, which was not traced.** The five runs of five have yet to be made on a calm machine.

## What to do next

**Run the gate on a calm machine.** Partitions have since stopped giving way to searches, which was one of my two guesses at the cause, and may be why the last run above kept its limits. If the gate still misses, take a trace with `timeline.py` before changing the window.
