# E4: Costly searches got other clients' cheap ones refused

**How it showed.** While 120 clients flooded the groups, half to two thirds of a bystander's searches got a 429 (`testing/reproducers/overload/costly_searches_get_others_refused.py`).
It came with [the cure for bursts of steps](e4-bursts-of-steps-held-the-workers.md), since which the scheduler sees their line.

**The cause.** A replica refused whichever step came while its line was too long, and a step did not say whose it was. Nor did the gateway's note of a refusal, by which it refuses others for 5 ms without asking.

**The fix.** A step carries its *origin*: a digest of its gateway and API key, and one of the shape of its search (`gateway/src/read/origin.rs`). Probes inherit it. The scheduler adds up the work that each has had done or has in hand.
Going up from the least, all are light until they have a third of the work together (`replica/src/group/scheduler/shares.rs`). Where the line is long, a light step is taken on and goes first.

A first version gave the spared steps one budget between them. A flood that looked light at first used it up, and the bystander still got a 429 now and then. The bar now depends only on those who are lighter.

**The tests.** `a_flood_through_one_gateway_gets_no_search_through_another_refused` in the simulation, and the scheduler's four that begin with `a_flood_`. In release builds the reproducer's bystander was refused
in none of four runs, and in none of two more where it used the flood's own gateway and index.

**What it cost.** Up to ten bytes in each step, from cluster version 7. Until an upgrade is finished, all steps have one origin and are treated alike. Each step takes the scheduler's lock once more, which was not measured.

Clients that share a gateway and a key, and send searches of one shape, cannot be told apart. And a gateway that is itself overloaded still refuses all its clients alike, [as it always has](../../docs/overload.md#when-requests-are-refused).

## Attacked

**A flood passed for light by giving each search a new shape,** as with clauses that match nothing. Its steps then stood in one line with those of a light client, ahead of all others. Beside the reproducer's flood, varied so,
a cheap search through another gateway took 0.97 s at the median, and 0.04 s beside the plain one. That was a debug build on four busy cores.

Light clients now have a line of their own, ahead of light shapes, and after three spared steps another has a turn. The same search then took 0.06 s. `a_flood_that_passes_for_light_by_its_shapes_does_not_hold_up_a_light_client` and
`steps_that_are_spared_leave_turns_to_the_others` each failed without its part. The story above failed when steps had no origin.

Such a flood is still taken on by the groups, and times out where a plain one is refused. Searches that share its gateway and its key wait with it, 1.5 s at the median, and a few got a 429.
`testing/reproducers/overload/new_shapes_hold_up_cheap_searches.py` showed that, until [the last change below](#cheap-shapes).
In five runs of a debug build on four cores, they took 0.7 to 2.1 s at the median, and in one run four were refused.

**A line for shapes that have proved cheap was tried, and not kept.** It spared a shape whose passes took under a third of the mean one, ahead of light shapes. Each of two forms had three runs of a debug build.

| A shape's first pass was expected to take | The cheap searches' median | Refused in each run |
| --- | --- | --- |
| As much as the mean pass | 0.08 to 0.19 s | 29, 7 and 6 |
| As much as its brief steps, as now | 0.10 to 0.17 s | 0, 21 and 0 |

So the wait was gone, but there were more 429s than before. The likely cause is that a shape can prove itself only by a pass that is taken on, and until then looks like the flood's. That was not traced.
A cure would have to judge a new shape before it has run, as by the lengths of its lists.

## Cheap shapes

A test of the scheduler showed another cause for such refusals. Each of the flood's shapes has so little work that a modest shape, once it is served, has more than any of them, and stops being light.

A shape is now *cheap* if its passes take under a quarter of the usual one, and it then goes ahead of light shapes whatever its load. The usual pass is the mean of all shapes' weighted by their work, and brief steps are left out,
so neither the cheap passes themselves nor a flood's questions about its terms can lower it. The bar is halved until cheap shapes have under a third of the work together.

The test is `a_flood_that_passes_for_light_by_its_shapes_does_not_hold_up_its_own_clients_cheap_searches`. A first form spared cheap shapes only while the line of light ones was long, and had a refusal there.

| On four cores of a very busy machine | The cheap searches' median in each run of the reproducer, in s. None was refused. |
| --- | --- |
| Before | 1.87 |
| The first form | 0.14, 0.47, 0.11 and 0.16 |
| No shape is cheap if those that would be have over a third of the work | 0.62 and 0.37 |
| And what passes took is remembered for 8 s | 0.59, 1.62 and 0.16 |
| **The same, but the bar is lowered instead** | 0.09, 0.15 and 0.12 |

**What is left.** A replica must have run one pass of a shape within the last few seconds. So the reproducer's first cheap search still waits with the flood, for 2.5 and 3.3 s in two runs of the first form. The script therefore stays among the open ones.

## Ordering new shapes by their loads

The script now also judges the slowest cheap search, which is the first. The line of light shapes goes by a step's arrival plus its shape's load, and a flood's shapes have many steps each. So the load was given more weight.

| Weight of the load | The slowest cheap search in each run, on six quiet cores, in s |
| --- | --- |
| 1, as it is | 2.40, 1.68, 1.92 and 1.87 |
| The number of shapes, as in fair queuing | 2.50, 1.97 and 2.10 |
| 5,000, so that nearly only the load counts | 1.43, 1.19, 1.72, 1.00 and 0.63 |

At another gateway it took 0.24 to 0.55 s. The last row is no cure, and would let new shapes starve a steady one that is not cheap. So it was taken out again. A cure needs a pass's cost before it has run.

## Judging a new shape by its effort

A step's `effort` is known before it runs. So a step of a shape without a pass was taken for cheap if its effort was under a quarter of the usual pass's. These were optimised builds on six cores.

| Rule | The cheap searches' median, in s | The slowest in each run |
| --- | --- | --- |
| As it is, beside other scripts | 0.17 | 1.78 |
| By effort, where the wait is over 40 ms | 0.02 to 0.04 | 2.26, 2.48, 1.82 and 2.46 |
| By effort, also behind more than 16 steps | 0.01 to 0.02 | 1.97, 1.94 and 1.79 |

So it was taken out again. Profiles put nearly all of the slowest searches' time in the replica's queue, also for some whose shape was known. The likely cause is that a step which finds a short line is not spared,
and the flood's spared steps then take three turns of four ahead of it. A cure would have to judge the waiting steps again once the line is long.
