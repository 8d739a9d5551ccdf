# Passing over a slow node

> **In short.** A read goes to another zone if its own zone's replica has twice the delay of another, and 3 ms more. One call in 256 still goes there, to see if it has recovered.
>
> **Since then.** Between machines, [calls move by degrees, and steps are hedged early](stalling-machines.md). [One estimate for each node](the-rig-and-the-tail.md#hedging-and-routing) has replaced this rule.

**The problem.** A replica was avoided if it was silent for 20 ms, behind, or had a line of 8 ms. A machine that answers everything 10 ms late is none of those, and every search that needs it waits.

| Option | |
| --- | --- |
| Always the quickest replica | It needs calls to all three, so three times the connections, and gives up the zone for noise. |
| Whole round trips | A dear pass would make its node look slow. So a step's own work and queuing are left out. |
| Shunning for a time | All calls come back at once when that ends. One round trip in each 300 ms is over 1% of them, and sets the p99. |
| **Far slower than another, or than the rest** | A node that has not been called is taken to be like the others, so nothing moves where all are slow. |

Only the last was built. In the simulator, with one term node's round trips 14 ms longer, the searches' p50, p90 and p99 went from 6, 11 and 20 ms to 6, 12 and 22.
On 12 real nodes of one machine at 13,000 searches a second, it cost nothing that could be seen: 22.2 cores (21.6 to 22.7) with it, and 21.9 (20.1 to 22.8) without. It has not been run between machines.

**What it does not cure.** When the slow node held documents too, those figures went to 18, 24 and 36 ms. The likely cause is that it was the gateway's relay, which is not chosen by delay. A slow gateway is for its clients to avoid.

**Hedging earlier was not tried.** A pass that is late is usually a dear one, so copies of the slowest 2% could be much of the CPU. Silence tells them apart, but only after a ping, and between machines two round trips with their jitter are nearly the 20 ms of today.
