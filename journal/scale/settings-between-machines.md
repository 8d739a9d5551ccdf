# Which settings matter between machines

> **In short.** Few do. Hedging steps costs a seventh of the p99 on busy machines. Gateways could go on refusing for ever after a brief overload, and with that mended, 255 cores answer the peak at 400 million, but twice too slowly.

## The question

[The last run at 400 million](the-peak-for-half-an-hour.md#what-limits-it) had a p99 of 80 ms at a low rate, where the one before had 41. The hosts, the hedging and the layout all differed.
Did hedging make it worse, and which of a node's other settings move the tail? One machine cannot say: it has no tunnel, no round trip, and no host that takes cores away.

The smallest cluster with the same roles, relays and traffic for each machine has 3 document nodes and 6 term nodes in a zone.

## The method

Two runs on the same machines can differ by twice, so nothing is learnt by comparing runs. In [a trial build](settings-between-machines.patch), fourteen settings were each on or off at random, anew every 3 s and on all machines together.
A setting's effect is then the difference between the spans with it and those without, fitted by least squares to the logarithms of their percentiles. Five minutes so give all fourteen effects to a few percent.

The cluster had 126 cores and 24 million listings. Each pass was followed by twice its time of spinning, to make it as dear as at 400 million. The hosts took 6 to 11 cores, and the round trip was 2.3 ms.

## The effects at 24 million

These are percentages. An effect of under twice the standard error may well be chance.

| | At 14,000 a second: search p50 | Search p99 | Edit p99 | At 21,000, an overload: search p99 | Edit p99 |
| --- | --: | --: | --: | --: | --: |
| The mean span, ms | 15 | 46 | 156 | 115 | 195 |
| The standard error | 2 | 4 | 3 | 12 | 6 |
| No early hedges of steps, heartbeats or ranges elsewhere | +1 | +1 | 0 | **-25** | -1 |
| No early hedges of fetches | -2 | **-9** | **-6** | -15 | -12 |
| No calls leave a node that is only somewhat slow | **+6** | **+8** | +2 | -12 | -12 |
| Waits for pages and for the kernel count as work | +1 | +4 | -1 | -1 | 0 |
| A replica declines a step at 3 ms of queue, not 8 | 0 | -3 | -2 | -4 | -2 |
| One worker is kept free of steps | +3 | **+11** | +4 | **+96** | +2 |
| No page waits to share its fetches | -3 | +2 | +5 | +6 | +3 |
| Half as many rounds for the watermark | +3 | +4 | 0 | -10 | -5 |
| Epochs every 40 ms, not 70 | +3 | +4 | **-24** | +4 | **-19** |
| A connection writes without yielding first | +1 | -5 | **-8** | -9 | -5 |
| Partitions apply at the normal priority | +1 | +3 | -1 | +3 | -6 |
| Groups apply off the workers | -2 | -3 | +3 | +18 | +8 |
| The workers are niced by 4 | 0 | -2 | -4 | -8 | +3 |
| Workers that wake may preempt | 0 | +6 | +3 | -7 | -11 |

**Hedging steps does not explain a p99 that doubled at a low rate, but neither does it gain anything there,** though [it does in the simulator](../request-path/stalling-machines.md).
A gateway's p99 followed what its own host took: 31 to 64 ms where that was under half a core, 45 to 55 at three quarters of one, and 110 at 1.2. The layout was not varied.

Shorter epochs, and writing at once, were adopted for nodes that have their own cores.

**The fetch is a round trip, and little else.** It took 3.7 ms, where a step's way there and back took 3.3, and its wait for other pages costs under half a millisecond. So it was left alone.

## The questions at 400 million

The smallest cluster that holds the data is still [that of the last run](the-peak-for-half-an-hour.md#sharing-out-256-cores), and [its four questions](the-peak-for-half-an-hour.md#the-questions-at-400-million) stand.
Do the settings have the same effects there, with real passes and full memories?

## An overload that never ended

The first run of the peak began with cold caches and a load's merges, and some gateways refused requests. **They were still refusing a third of the searches eight minutes later, with over half of the cores idle.**

The referee, like many balancers, leaves a gateway for 250 ms after a failure. With most gateways left, all traffic goes to the few that are not, as a burst. A gateway went on refusing until a whole second had passed without a refusal, and so each burst renewed that.
One gateway had 3 reads in hand and a mean latency of 28 ms, and had refused 44% of its searches. The last run's refusals were put down to memory alone, and some of them were probably this.

A read's refusal now prolongs an overload only while the backlog is half full on average (`gateway/admission/backlog.rs`). The next run began as cold, and refused 0.3%. It also had a cheaper pass, so the two gains are not known apart.
The referee was not changed.

## The effects at 400 million

These are of eight minutes of the peak, on `96afc268` with that fix. One term machine, which was also a member, was out or being rebuilt for most of them.

| | Search p50 | Search p99 | Edit p99 |
| --- | --: | --: | --: |
| The mean span, ms | 23 | 129 | 275 |
| The standard error | 2 | 5 | 2 |
| No early hedges of steps, heartbeats or ranges elsewhere | **-6** | **-14** | **-6** |
| No ranges elsewhere | +2 | +7 | +1 |
| No early hedges of fetches | 0 | +6 | -2 |
| A node that loses a race is not passed over | -1 | -3 | +2 |
| No calls leave a node that is only somewhat slow | +2 | 0 | +1 |
| A replica declines a step at 3 ms of queue | +1 | +5 | +1 |
| Twice as many steps run at once | **+5** | +9 | +2 |
| No page waits to share its fetches | -2 | -2 | +3 |
| The longer epochs | **-4** | **-11** | +3 |
| Workers that wake may preempt | -3 | -3 | +1 |

**On busy machines, hedging steps costs a seventh of the p99,** probably because a step that is only waiting for a core is sent again. That is not mended: the simulator shows that hedges are needed where machines stall, so they should stop only while replicas are busy.
**The shorter epochs are a worse trade here** than on the small cluster. At the peak an epoch takes so long to apply that they gain edits little, and they cost searches a tenth.

A copy ran at 64 to 71 MB a second on the small cluster, hardly more than without a window, while that went by the one quickest chunk. By mean times, one copy here began at about 170, and another made 93 over its 15.9 GB, both nearly without traffic.

## What limits it

[The half hour](../../results/cluster-sizes.md#the-peak-at-400-million-listings-with-smaller-groups) missed the searches' p99 by 2.2 times, and the edits' by 1.4. Memory no longer stops it. These are the gateways' mean times, in ms:

| | Watermark | Network | Replica's queue | Retries | Working | Probes, and their queue | Fetch |
| --- | --: | --: | --: | --: | --: | --: | --: |
| All searches | 1.3 | 4.7 | 2.6 | 0.7 | 1.0 | 2.5 | 6.5 |
| The 3.8% over 50 ms | 7.9 | 12.4 | 27.8 | 9.4 | 3.9 | 13.1 | 12.3 |

1. **Steps wait for the term machines' cores.** Those have 3.1 of 5 busy on average. On the busiest, a third of the machine was the workers' own code, in which no function had 2%, and over a tenth was the network's tunnel and its driver.
2. **Merges.** While the pin held the large ones back, 134 cores were busy and the p99 was 57 to 65 ms. Afterwards it was 151 cores, and 77 to 210 ms. They run so hard because memory has room for only a few percent of garbage.
3. **The hosts.** Even at 10,000 a second the p99 was 53 ms, with 19 cores stolen. At the peak, though, the calmest gateway's was 78, so they do not explain it all.

None of these remedies was measured: a fifth more memory, so that merges can rest; no hedges while replicas are busy; and feeds without a relay at 13 groups, which would save an edit one crossing of the network.
Since the best minute still missed by 7 ms, **more cores or calmer hosts are probably needed as well.**
