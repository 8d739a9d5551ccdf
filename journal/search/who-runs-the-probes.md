# Who runs the probes: the gateway, or the groups

> **In short.** In the first search, the candidates of long lists went straight from group to group, as *journeys*, and those of short ones by way of
> the gateway.
>
> **Replaced.** That search was the one of `2cfd397`. Journeys are gone: see [driver-runs-the-pass.md](driver-runs-the-pass.md).

**The problem.** A trip's candidates went from the driver to the gateway, and from there to the next group. On one machine
that costs little. At 40 million listings on separate machines it was 55 to 80 KB a search, and the dearest searches made
eight or more round trips in a row, which alone broke the limit on the p99 ([results/cluster-sizes.md](../../results/cluster-sizes.md)).

**The choice.** Both are built, and each has its searches. The trips of a driver with over 4,096 postings go from group
to group as a *journey*, and the last group answers the gateway. Shorter ones are *escorted*: the gateway makes each step.

## The options

Messages in a row, for `t` trips one after another, each with `n` stops:

| | Messages | Candidates cross | What became of it |
| --- | --- | --- | --- |
| The gateway makes each step | `2nt` | twice | Kept for short drivers, and whenever anything goes wrong |
| Each group calls the next, and the answer comes back along the chain | `2nt` | once | Built, counted and removed |
| The whole search is handed to the driver's node | `2 + 2(n - 1)t` | once from the driver, then twice | Reasoned about, not built |
| Each group tells the next, and the last tells the gateway | `(n + 1)t` | once | Kept |

**The chain** is the commit "Try having each group send a trip on to the next by itself". It was never run in a cluster.
It saves no message, and a frozen replica makes every replica before it look slow. Counting what a direct answer would
save gave 3.6 messages for 4.8 and 10 KB for 19 at 10 million listings, and 80 for 129 and 417 KB for 812 with any of 12 words.
We left that until the network should be the limit.

**Handing the search over** takes fewer messages only from three trips of two stops on, and gains nothing for several
drivers or a split one. It would also need a second home for the mapping, the estimates, the turns and the heat samples.

## How a journey works

`search/journey.rs` is pure: given a step's answer, it says what goes where next. `replica/courier.rs` does that on the
groups, and `escort` does the same on the gateway, so there is one logic and two ways to carry it out.

- **Nothing is acknowledged,** or there would be more messages than before. That took a new kind of frame, the notice. A
  link that carries notices pings twice a second, or it could lose them for ever unawares.
- **The gateway chooses every replica, and watches them all.** After 10 ms it pings them. If one is silent for 10 more, or
  after 80 ms in any case, it escorts the journey from its start, and takes whichever ends first. That draws on the same
  ration as any hedge. A replica that is behind says so at once.
- **A group that has no connection to the next hands the candidates back,** and connects for the next time. So a cut between
  two term nodes costs 80 ms a trip until the link is dropped, about 3 s later, and after that nothing.
- **A journey ends at a split term,** where it branches, and each branch answers the gateway. Long reads and profiled
  searches are always escorted, so that their steps take turns, and are seen.

## Measured

**On separate machines:** 12 of 4 cores, 40 million listings, 7,500 searches a second, with the setting switched each
second. Every trip was a journey then. The times are the gateways' own.

| | p50, ms | p99, ms | Busy cores |
| --- | --: | --: | --: |
| Escorted | 16.2 | 68.9 | 17.9 |
| Journeys | 15.1 | 59.1 | 17.7 |

**On one machine:** 12 nodes, 1 million listings, no edits, with a temporary switch thrown every 1.2 s while the referee
ran. Bytes and TCP segments are those between nodes, with the fetches. The middle column of the last two rows has the
changes to splitting too. The machine had several times as many busy threads as cores, so latencies are left out, and a
few percent of CPU is noise. Each run had the verdict `ok`.

| For each search: CPU µs, bytes, segments | All escorted | Journeys above 4,096 | All journeys |
| --- | --- | --- | --- |
| The peak, 4,000 a second | 797, 3,334, 9.9 | 799, 3,138, 9.8 | 832, 3,000, 9.7 |
| The same again, more crowded | 632, 3,141, 9.0 | 639, 3,002, 9.0 | 639, 2,912, 8.7 |
| `long-searches`, 400 a second | 1,819, 37,255, 16.3 | 1,683, 35,578, 16.0 | 1,874, 39,323, 16.6 |
| `browsing`, 1,500 a second, of which about a quarter failed for want of cores | 464, 2,994, 4.5 | 459, 2,814, 4.3 | 471, 3,115, 4.8 |

So at this size there is next to nothing to win, and short drivers may lose: a reply leaves on the connection's own task,
while a notice must wake another. Hence the threshold, which also spares 240 groups most connections to each other.
With a node frozen for 10 s under 1,000 searches and 2,400 edits a second, no request failed, the longest gap between
searches was 24 ms, and the verdict was `ok`. That machine was too crowded to show whether the p99 holds.

**Counted,** at 20 million listings and 5 groups. The *wait* is the model of `search_cost`: 1 ms a message, 140 MB/s, the
steps' own time, and no queues or fetch. `ESCORT=999999999` gives its first row. These are from a variant of that program
which ran each of 8,000 searches of the peak under every setting, after a warming run.

| | Messages | Bytes | Postings read | Wait, ms: p50 | p99 | p99.7 |
| --- | --: | --: | --: | --: | --: | --: |
| All escorted | 5.13 | 25,924 | 42,852 | 4.1 | 20.3 | 30.5 |
| All journeys | 4.02 | 14,343 | 42,795 | 3.1 | 15.1 | 24.4 |
| Journeys above 4,096 | 4.43 | 15,090 | 42,771 | 4.0 | 15.0 | 23.3 |
| And shares that fit a step | 4.41 | 15,048 | 42,786 | 4.0 | 14.5 | 23.3 |
| And splitting after one trip, if the counting will go on | 4.40 | 15,062 | 42,818 | 4.0 | 13.5 | 22.8 |
| **And long scored passes side by side** | 4.41 | 15,151 | 42,864 | 4.0 | 12.9 | 19.7 |
| Not kept: splitting so once the counting is over too | 4.46 | 15,200 | 43,095 | 4.0 | 12.8 | 19.7 |
| Not kept: and a thread for each of those trips | 4.46 | 15,249 | 43,151 | 4.0 | 12.4 | 19.4 |

The last five rows come from reading the steps of the slowest searches. They took a cautious trip, a full one, then several side
by side, and then one more round for crumbs, since a share could be half as large again as a step's budget.

| 700 searches of | Bytes: escorted, all journeys | Wait p99, ms: escorted, all journeys | With every change above, kept or not |
| --- | --- | --- | --: |
| `browsing` | 26,219, 15,448 | 18.0, 14.1 | 10.7 |
| `long-searches` | 330,048, 304,112 | 67.8, 58.6 | 53.3 |

Long scored searches gain little, as they are [gathered](gathering.md) on the gateway, where postings cross only once anyway.

With 240 groups and 5 million listings (`search_cost DIR 5000000 240 3000`), journeys take the peak's searches from 13,334
bytes to 9,416, and the wait's p99 from 15.2 ms to 12.2.

**Larger batches** are a trade that we did not make. On the separate machines above, before the changes to splitting, first
batches of 65,536 postings and full ones of 131,072 took the p99 from 59 to 50 ms. After those changes, counted at 10 million
listings and 4 groups, they take 8% off the wait's p99 and 9% off the steps, and add 4% to the postings read and 9% to the
bytes. Each long step would also hold up those behind it for twice as long, and what that does to one full machine was not
measured. It is one line, `Pace::NORMAL`.

## How it is tested

The simulator shrinks the threshold with its other limits, and its test fails unless journeys are sent on, meet a replica
that refuses them, and are overdue. `tests/journeys.rs` freezes each group in turn, and cuts the groups off from each other.
A planted bug, taking the first branch to come back for all of them, failed seeds 2 and 4.

## Wrong guesses, and what is left

- **That the steps of one search queuing on one connection were the tail.** They do queue, but threads took 3% off the p99.
- **That twelve trips at once would beat six.** It was 3% in one run, and nothing in the next.
- A dear search still takes two or three rounds of trips, and any of many words takes more. Candidates are packed as before.
- On 1,000 nodes journeys add connections among the term nodes and from those to gateways. They [have run there](../../results/cluster-sizes.md),
  but were not compared with escorting.
