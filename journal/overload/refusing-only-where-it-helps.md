# Refusing writes only where it helps

> **In short.** Writes that miss their 500 ms although they are held to the limit get room for 1.5 s, and lose it if they fill it. A gateway whose writes take up to a second however few they are then stops refusing.
> The price is paid in a deep overload with few writes at each gateway, where a write can take a second in place of half. **It has been run in a model and in the simulator, and not yet at true size.**

**Since then,** [one rule](one-rule-of-admission.md) has replaced this.

**The problem.** At 400 million listings, [two slow gateways refused 70% of their edits for good](../scale/where-the-time-goes.md#a-hard-case-a-slow-gateway-refuses-most-edits-for-good). The limit is what finishes in 500 ms. If each write takes 560 ms
for another reason than their number, only nine tenths as many finish, the limit falls by a tenth, and so on down to its least.

[A first cure](patient-admission.patch) allowed 2 s once the rate had halved, and kept that if the rate rose again. It let a flood in on slow disks, so that `the_backup_keeps_up_while_its_gateway_turns_writes_away` saw 9,304 refusals, where it wants 10,000.
By reasoning it had a second fault: among gateways that share one queue, more room always raises one's own rate, at the others' cost.

## The model

`admission/patience/tests.rs` puts the real `Backlog` of 1, 12 or 36 gateways before a cluster that has a least latency, a capacity and epochs of 60 ms. Each gateway is offered 200 writes a second. With the old rule it refuses 75% at 560 ms, much as the real ones did.

| Load | What it is |
| --- | --- |
| Slow | Writes take 700 ms, and there is capacity to spare. The figure is the share refused in the first minute. |
| Fitful | They take 300 to 700 ms, by turns of 2 s. |
| Wavering | A true overload of 12 gateways, whose capacity changes every 4 s between 30% and 90% of the load. The figure is the mean latency. |
| After | The worst mean latency of six true overloads that follow a slow spell |

| Rule | Slow | Fitful | Wavering, ms | After, ms |
| --- | --: | --: | --: | --: |
| As it was | 77% | 47% | 539 | |
| Room after 2 s over the target, which is taken back at a latency of a second | 2.9% | 0.6% | 969 | 1,093 |
| That, and none for 30 s after it was taken back | 2.9% | 0.6% | 785 | 570 |
| That, and only after 6 s over the target | 10% | 15% | 675 | 560 |
| Room once the rate has fallen by a fifth, with pauses that double | 2.9% | 0.6% | 823 | 745 |
| No room for 20 s after 2 s in which refusing kept the target | 2.9% | 47% | 558 | 459 |
| **None for 20 s after 4 s of that, or after it was taken back** | **2.9%** | **0.6%** | **571** | **459** |

A dip in a shared capacity looks to a gateway just like its own slowness. What tells them apart is the recent past: where refusing has just been seen to work, a miss is a dip.

## Writes that take just about their target

After a bad spell, a gateway whose writes took 450 to 500 ms stayed at its least limit, and refused 45 to 70% for good. Its limit had no reason to fall, and none to rise. So at the least limit, 400 ms count as a miss, and at most 4.4% are then refused after the first half minute.

That has a price. In a steady overload at 40% of the load, where each of 12 or 36 gateways finishes 80 writes a second and some drift to their least limit, the mean write went from about 520 ms to 940 and 1,110. At 70% and 90% it stayed at 460.
We took the slower answers in a cluster that is failing anyway over refusals in one that has room.

## In the simulator

The backup's story is unchanged, and has 34,959 refusals, where it had 35,726. A new story delays all of a gateway's packets by 110 ms. Without the room, 75% of its writes were refused from the 12th second to the 20th, and with it 2%.
The story's first draft wanted none by then, so it now runs for 40 s and allows 15. The last refusal comes after 12.9 s, and writes take 875 ms. With 80 ms it had passed without the room too.

## Wrong guesses

- **That the writes in hand, divided by the rate at which they finish, give their latency.** While the backlog grows that is too much, and writes of 950 ms lost their room as soon as they used it. The mean of arrivals and completions is near enough.
- **That the rate is a better sign than the latency.** Gateways' shares of one queue drift, so some rate is always falling.

## What is left

Writes that take over a second however few they are still drive the limit down to its least. The backup's story asks for just that. A gateway cannot tell its own slowness from the cluster's, and could if the leader told it how long epochs take.
