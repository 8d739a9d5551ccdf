# Which settings matter between machines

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
