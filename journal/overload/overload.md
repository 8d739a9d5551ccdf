# Overload: refusing early, expensive searches, and a memory budget

> **In short.** A gateway refuses requests once a backlog has stood for a second and is not shrinking. Expensive searches take turns apart, and the
> memory budget becomes a limit on the rate of writes.
>
> **Since then.** Groups [refuse searches too](a-share-for-applying.md), and each request's memory [is metered](metering-requests.md).

**How far to trust the figures.** All are single runs on a machine that was shared with builds and other clusters, with
a load average of 15 to 1,000. Unless said otherwise: three nodes confined to three cores, and 300,000 listings. What
that cluster could do varied between 3,000 and 6,000 searches a second, so only large differences mean anything.

## Refusing

**The problem.** A gateway refused only past 1,024 reads or 128 MB of writes. Offered 15,000 searches a second, the
cluster answered after 3.2 s at the median, and edits after 3.7 s, with a maximum of 6.5 s in another run. It did 4.4 edits for
each search where 2.4 were offered: writes travel in batches and take what they ask for, and reads get the rest.

| Option | What came of it |
| --- | --- |
| Lower fixed counts | Not built. After a stall of 200 ms at 2,000 reads a second, a gateway holds 400 and is not overloaded. |
| CoDel: refuse when the delay has stood for an interval | Not built. At 90% load that same stall takes 1.8 s to drain, and stands all the while. |
| A limit from Little's law, applied once the backlog has stood for a second of progress **and is not shrinking** | Chosen. The median in the same surge fell to 72 ms for searches and 319 ms for edits. |

A write is refused whenever a read would be. Random arrivals find the door shut equally often, so both kinds lose the
same share, with no model of what each costs. A search flood would then refuse sellers who had done nothing, so writes
keep the rate of the last 20 calm seconds.

`bench/scenarios/run surge`, for 60 s each:

| Cluster | Offered, searches and edits a second | Completed | Refused edits, of which none appeared | The limits returned |
| --- | --- | --- | --- | --- |
| 3 nodes, from 700 a second | 9,994 and 24,045 | 3,033 and 6,896 | 1,028,030 | after 7 s |
| The same, later, with 1G pacing the edits | 9,994 and 24,045 | 5,143 and 4,842 | 1,136,950 | after 8 s |
| 3 nodes, from 2,100 | 8,998 and 21,656 | 3,574 and 8,203 | 806,860 | No, and did not hold before it either |
| 3 nodes, from 1,750, beside a test suite | 7,492 and 18,014 | 2,222 and 2,825 | 944,590 | The same: 45% failed before it |
| 12 nodes on 6 cores, from 2,100 | 8,998 and 21,657 | 8,139 and 15,435 | 365,920 | No, and did not hold before it either |

No node died. In the second, 8,740 edits got a timeout, a 503 or a 504 in place of a 429. In the last two, edits fell
behind their share, and paused for up to 1.4 s. The cause was not found.
Flushing runs at low priority and applying waits for it, which is the first suspect.

**What tests caught.**
- In the model of `admission/tests.rs`, writes starved reads entirely. No read finished, which looked like a stall, so
  nothing was refused. Now a finished write counts as progress for reads too.
- In simulation, a slow cluster took seconds to be recognised, and what had piled up by then timed out with a 503. Now
  a read that has queued for 500 ms during an overload is refused as it comes out.
- The usual rate of writes was at first granted on top of what the open door let in, which gave 3.3 to 3.6 edits for
  each search. Now those count against it, and the first and third rows above have 2.3.

**Hedges** are rationed: one that loses costs what 20 steps earn. One that wins is free, since a slow replica in a
small cluster needs more than one in 20. This was reasoned, and not measured apart.

## Expensive requests

A cheap search and a single write, each sent every 5 ms to the gateway that also has the expensive request. The figures
are the cheap search's p99.

| Beside it | Before | With long reads set aside |
| --- | --- | --- |
| Nothing | 15 ms | 9 ms |
| One `terms` of 20,000 tags | **503 after 5 s**, and writes too | 15 ms |
| Eight of those, which all timed out after 60 s | 503 | 19 ms |
| Eight pages from 9,900, with 2,000 facets | 128 ms | 16 ms |
| Eight `_mget` of 65,536 | 119 ms | 44 ms |
| Eight searches of 50 scored words | 286 ms | 100 ms; 36 ms once scored words counted as effort, and they then took 2.8 s each |
| A bulk of 97 MB | 128 ms, and writes waited 4.1 s | 40 ms, and writes waited 3.8 s |

A step's budget counts postings and not terms, so one step of that `terms` held a connection and a worker for long.
Timing reads to find the expensive ones was ruled out: in an overload all are slow. They are told by counting instead.

**The writes behind a huge bulk** waited twice. Single writes were sent through two gateways, beside one bulk:

| Cluster | Bulk | While it was applied | Afterwards | Afterwards, now |
| --- | --- | --- | --- | --- |
| 12 nodes, 8G | 97 MB | 0.95 s | no wait | not run |
| 3 nodes, 8G | 97 MB | 0.88 s | no wait | no wait |
| 3 nodes, 2G | 45 MB | 0.37 s | 1.9 s | no wait |

The second wait was the pace: the bulk's memory was a debt that every slice had to wait out. Now a large slice counts for at
most a second against small ones, and in full against large ones, so loading keeps its rate. The first draft capped every charge so,
and an old test objected: small patches to large documents would then have had no bound.

The first wait remains, and none of the ways round it was built:

| Option | Why not |
| --- | --- |
| Give its items several epochs | The API promises one. |
| Acknowledge later writes once they are logged | Their results depend on the bulk's, and fresh searches would wait in their place. |
| Apply it on several threads | It divides the wait by the idle cores, and a serving cluster has few. |
| Build its rows and postings before it is sealed, and only attach them in its epoch | The real cure. But seqs and old versions are known only at the seal, and groups would need a staging of their own: a second write path. |

Cancelling took one setting. The server had been told to go on after a client's half-close, and so never noticed a
full close either.

## Memory

Counting the allocator's live bytes during a load of 34,000 listings a second showed 1.1 GB live and 2.2 GB resident.
Almost all follows the *rate* of writes, since what is above the horizon cannot be flushed. A replica cannot wait for
room either: the horizon moves only with new epochs. So the budget has to become a rate, at staging.

| Attempt | Budget | Peak anonymous memory of a node |
| --- | --- | --- |
| Shares for memtables and staged bytes | 512M | 2,308 MiB, loading |
| The same, and freed pages given back | 512M | 2,368 |
| Shares divided among a node's 8 replicas; pacing by what applying makes | 512M; 2G | 616; 1,473 |
| 256 MB set aside first | 512M; 1G | 519; 797, and 1,408 in a surge from 12,000 clients |
| 512 MB set aside, a smaller share for writes, 64 KB a connection | 1G | 623 loading, and **1,335 in that surge** |

So a load kept to the budget, and a long surge on saturated cores exceeded a small one by 30%. The excess was not data: after
such a surge a node had 1,015 MiB resident with 50 MB in its memtables. The allocator held it, in two ways that `mi_collect` from
one thread does not reach. Three nodes with `--memory 1G`, after a load of 300,000, in `surge --capacity 1000 --times 10`:

| | Peak MiB of any node, on 6 cores | On 3 cores |
| --- | --- | --- |
| As before | 1,102 | 1,165 |
| No huge pages at all | 791 | |
| No huge pages past half of the budget | 879; 818 | 956 |
| And each thread tidies past two thirds | 677; 675 | 676 |
| **The same, past five sixths** | | **850** |

- **Huge pages** make 2 MiB resident for one byte, and the kernel may fill in again what was given back. They are turned off only
  under pressure, because the switch also stops segments being mapped in them.
- **Each of 30 to 50 threads** keeps stacks of freed blocks, and pages of its own that other threads have emptied. Only it can give
  those back, so it is asked to, and looks whether it has been whenever its stack has no block for it.

So memory stops where tidying begins. The two pairs of runs were side by side. Tidying added no CPU time, but fewer searches were completed:
2,032 a second against 2,162, and 1,022 against 1,521. That is why it now begins late. **Its effect on latency is not known.** The
load average was 70 to 450, and the limits failed to return in time after all four surges with tidying, and after three of seven without.

**Wrong guesses.** That freed pages kept by the allocator were the excess: giving them back returned 5 to 50 MB at a
time. (They were, but other threads' pages.) That staged bytes are a fair measure: a patch of 30 bytes makes a whole new row and all its postings.

Throttling on the measured resident size was not built. Only half of it was live, and it fell slowly, so it could
have stopped writes for long with nothing to free. The price is that the shares are calibrated on one workload.

## A surge taught the door that it was usual

Writes are let through at their usual rate even while reads are refused. That rate went on being learned during the second
that it takes to be sure of an overload, and a second at three times the capacity raises it by a sixth. In a model cluster
(six nodes on 12 threads, 4 million listings, one run each) edits were completed at 114% of capacity and searches at 76%. It is
now learned only while no backlog of reads stands, which gave 94% and 73%, at a time when the machine was a quarter slower.
