# Where a search waits, between machines

> **In short.** Between machines a search is nine tenths waiting, nearly all for round trips. Every gateway now keeps that account for each search.
>
> **Since then.** The figures are of the first search. A full wave of reads [does ask all three members](../search/fixed-costs.md#what-was-changed).
> Searching while the watermark is asked for [was built](speculative-reads.md).

**The problem.** On separate machines the search's p99 missed its limit with the cores half idle, and edits had been seen to double
its median. Nobody knew why.

**How it was measured.** In a throwaway build every reply said how long its request had queued, paused, waited for its epoch and run.
Each gateway added these up along the chain of calls that ended a search last. The settings under test changed every second, in a
shuffled order and on all machines together, so a table compares them within one run. There were 12 virtual machines of 4 cores
with a node each, and a round trip of 1 to 2 ms through a tunnel. Three different sets of them were used, and figures of different
tables cannot be compared. Times are the gateways' own, in ms; a client sees 1 to 4 more at the median.

## The account

At the commit "Share the setting up of two tests of aliases", and for 40 million with the first fix below. The *tail* is the mean of
the searches from the 98th to the 99.8th percentile.

| | 10M, 7,000 a second, no edits: median | With edits: median | Tail | 10M, 14,000: tail | 40M, 7,000: median | Tail |
| --- | --: | --: | --: | --: | --: | --: |
| Learning the watermark | 2.5 | 2.8 | 10.0 | 6.2 | 5.5 | 7.9 |
| On the way, or unread in a socket | 3.3 | 3.5 | 12.6 | 15.0 | 7.1 | 32.3 |
| Read, but behind other requests; waiting for a worker | 0.1 | 0.1 | 1.4 | 2.6 | 0.7 | 7.4 |
| A group's pause | 0.0 | 0.0 | 1.9 | **16.2** | 0.1 | 0.8 |
| For a replica to reach the epoch | 0.0 | 0.0 | 0.2 | 0.1 | 0.0 | 0.1 |
| Before a second replica was asked | 0.0 | 0.0 | 4.6 | 4.3 | 0.0 | 2.4 |
| **Working** | 0.4 | 0.4 | 1.7 | 1.9 | 0.8 | 5.0 |
| In all | 6.3 | 6.9 | 32.4 | 46.3 | 14.3 | 56.0 |
| Calls in a row | 2.7 | 2.8 | 4.6 | 5.2 | 3.0 | 8.5 |

**A search is nine tenths waiting, and nearly all of that is its round trips.** One takes 1.2 ms on a calm cluster, and 2.4 to 3.8 once
half the cores are busy, since the tunnel and the nodes each need a core twice on the way. Edits no longer double the median, and they
do not make a search wait for its zone's replica.

## What was changed

**The pause no longer covers the enlarging of a memtable.** That copy had been made outside the lock so that no reader would wait
for it, and then the [pause](../request-path/giving-way-to-searches.md) made them wait anyway. When the rate of edits rises, memtables outgrow their
forebears, and steps stood still for 50 to 125 ms in most seconds. It is worse on these machines, whose host takes free memory back:
touching a fresh gigabyte took 1.2 to 2.3 s, against 0.04 s for one just freed. The store now makes room first, and pauses after. At 40
million the tail's share of pauses fell from 3.9 ms to 0.8, and the p99 from 56.0 to 54.6. The case of a rising rate was not run again.

**A node with a machine to itself spreads a connection's steps over its workers.** A gateway sends its searches in waves, and one task
took each wave's steps in turn while other cores slept. Nodes that share a machine still do, since it saves tasks and writes.

| p50, p99 | In turn | Spread |
| --- | --- | --- |
| 40M, 7,000 a second | 14.2, 54.6 | 12.9, 48.5 |
| 40M, 7,500 | 13.6, 53.2 | 12.7, 49.8 |
| The same, with BBR for CUBIC | 12.1, 48.0 | 10.9, 42.5 |
| 40M, 7,500, with [journeys](../search/who-runs-the-probes.md) | 16.5, 60.7 | 15.1, 57.2 |
| 10M, 12,000, with journeys | 19.4, 75.0 | 17.4, 60.6 |

The nodes' CPU differed by 2% at most. The two changes and the journeys together took 17.4 and 71.7 to 15.1 and 57.2.

## Tried, and no better

| Change | p50, p99 without | With | |
| --- | --- | --- | --- |
| Another worker takes over the sockets whenever one begins a task | 15.1, 57.2 | 15.1, 59.1 | It looked like 5% in earlier runs. Removed in "Do without handing the sockets to another worker eagerly, which gained nothing". |
| The watermark is asked of all three members | 17.4, 60.6 | 17.2, 61.5 | The round gained 0.7 ms, and the steps lost it. Removed in "Ask two members for the watermark again, …". |
| Rounds at most 2 ms apart, not 5 | 15.1, 59.1 | 15.2, 59.2 | A round takes longer than that anyway. |
| A second replica is asked after 10 ms, even if the first is only busy | 14.2, 54.6 | 14.3, 54.7 | |
| A pause lapses after 4 ms | 14.2, 54.6 | 14.0, 53.6 | |
| Threads that wake may preempt | 14.2, 54.6 | 14.3, 60.4 | |

Larger batches did help, by a seventh of the p99, and [were not taken](../search/who-runs-the-probes.md).

**Not built: searching while the watermark is asked for,** at the last one known, and starting again if it has moved. That would hide
two fifths of the median. But an epoch comes every 40 ms and a round takes 6, so about one search in seven would be made twice, and
the slowest hundredth would mostly be among them.

## The account, in the product

The throwaway build is now [part of every gateway](../../docs/monitoring.md#where-a-searchs-time-goes), so that a bad minute explains itself.
Each reply carries its step's time by phase, in about 15 bytes. Steps run side by side, so a gateway notes the timing so far when a step begins, and when
that step ends, replaces the timing by the note plus the step's own. The last to end wins, which gives the critical path with no record of spans.

Plans are put into words only for a search that is slow already when its plan ends, and only if the log has room. So a search that was slow only in its
fetch is logged without one.

In a profile of one node at 3,000 searches a second of 2 million listings, where searches are at their cheapest, the timeline's own functions had 0.2% of
the samples. All reading of clocks had 1.0%, of which the timeline does a part, beside the runtime's timers and the deadlines.

## Wrong guesses

- **That the zone's own replica is often the third,** so that searches wait for it. They waited 0.1 ms in the tail.
- **That BBR's pacing held messages back.** A run with CUBIC had a p99 of 33 ms between two of 51 and 45 with BBR. But those two began with
  a rise in the rate, and the difference was all in the pauses. Later BBR was the better one.
