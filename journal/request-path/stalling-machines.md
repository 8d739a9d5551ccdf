# Searches among machines that stall

> **In short.** Between machines, a step that is stuck goes to a second replica after a few milliseconds, and a heartbeat spares the steps that are only dear. A dear pass uses the cores of all three replicas.
> A slow gateway goes on speculating. Two waits remain: for a search's own gateway, and for the coordinator's other members while one is out.
>
> **Since then.** Heartbeats [have given way](the-rig-and-the-tail.md#hedging-and-routing) to one word from a dear pass, and copies are cancelled.

**The problem.** [At 400 million listings](../scale/covering-lists-at-400-million.md#the-second-run) the peak had a p99 of 73 ms and 0.15% of refusals, with 60% of the cores idle. Hosts took cores from some machines for tens of milliseconds at a time.
Only fetches [were hedged early](the-tail-of-a-search.md). A step waited for 20 to 50 ms if its node answered no ping, and a pass for twelve times that if it did.

## How it was measured

`cargo test -p epochal-sim --test all tail:: -- --nocapture` has 12 term nodes that are gateways, and 6 document nodes, with a round trip of 3.5 ms. About once a second, each node stalls for 5 to 80 ms: as a whole, or only in
its steps, as when a page is read from the disk. The figures are in ms, for three seeds, and leave out the reads whose own gateway stalled. Work takes no time in the simulator, so **it cannot show what sharing out CPU gains.**

| Beside the stalls | p99 before | After | p99.9 before | After | p99 of all reads, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Two nodes stall for a third of their time | 34, 31, 38 | 28, 28, 27 | 74, 51, 76 | 41, 37, 54 | 55, 41, 55 | 43, 38, 48 |
| A term node is frozen | 33, 29, 37 | 25, 23, 24 | 80, 58, 79 | 57, 32, 41 | 51, 45, 53 | 44, 35, 43 |
| A document node is dead | 33, 29, 36 | 24, 23, 24 | 82, 61, 79 | 37, 32, 60 | 52, 42, 57 | 42, 37, 48 |
| The leader is frozen | 52, 54, 70 | 44, **51**, **60** | 86, 72, 86 | 66, 82, 86 | 59, 62, 75 | 53, 60, 68 |
| Its zone is cut off | 49, 58, 67 | 45, 48, **58** | 73, 85, 91 | 62, 74, 81 | 56, 64, 77 | 55, 55, 68 |

With no stall at all, the p99 was 24 before, and 21 with all but the overlapping of rounds.

## Each change by itself

This is the first row, before rounds overlapped, with one change taken out at a time. A p99.9 is of twelve reads, so only large differences in it mean anything.

| | p99 | p99.9 | Bytes for a read |
| --- | --- | --- | --: |
| All changes | 26, 27, 27 | 37, 38, 46 | 1,363 |
| Steps are not hedged early | 34, 31, 36 | 82, 51, 76 | 1,340 |
| No third copy | 26, 27, 28 | 48, 37, 52 | 1,373 |
| A caller that has stalled itself hedges at once | 26, 27, 28 | 49, 39, 58 | 1,382 |
| No heartbeats | 26, 27, 28 | 39, 38, 50 | 1,366 |
| Calls move only from a node that is far slower | 27, 28, 27 | 38, 41, 54 | 1,372 |
| Rounds ask two members | 27, 28, 28 | 55, 41, 41 | 1,299 |
| Rounds follow each other without a gap | 26, 28, 27 | 39, 38, 40 | 1,411 |
| A late node is pinged only once it has been outrun (kept so) | 27, 28, 28 | 41, 40, 51 | 1,356 |

**Hedging steps is nearly all of the gain.** It had [not been tried](routing-by-delay.md), since a late pass is usually a dear one, and the dearest twentieth are half of the work.

| To tell dear from stuck | |
| --- | --- |
| Don't, and pay for copies by their work | The dear passes would use up the budget, and leave none for the stuck. |
| Ping the node | It takes a second round trip, and one thread answers while the step's has lost its core. |
| **The step sends beats** after 3, 6, 9, 14 and 20 ms, and so on | Built (`platform/rpc/heartbeat.rs`). Most steps send none. The simulator's steps are all cheap, so the saving is reckoned. |

These three were reasoned, and **no gain is claimed for them**:

- **A pass's ranges go to all three replicas,** half of a machine's workers at a time. Eight ranges had filled the five cores of one machine, and its gateway waited too.
- **A node loses its calls by degrees,** from a quarter over the usual delay, or 1 ms, to three times that. The wait for a worker now counts as delay. A late copy that was outrun counts too, or hedging would hide a slow node.
- **A backlog of reads that take under 225 ms stands for five seconds** before any is refused, and not for one. A true overload soon grows beyond that.

## A gateway that is far from everything

On real machines, one in six had round trips of 4 to 10 ms while its host was busy. Its mean round passed 10 ms, which turned speculation off just where it hides most. Here two gateways of twelve are 11.5 ms from all other nodes.

| | Their mean wait for the watermark | Their wrong guesses | The cluster's p99 |
| --- | --- | --: | --- |
| Speculation up to rounds of 10 ms | 16.5, 17.2, 16.5 | | 70, 69, 71 |
| Up to 25 ms | 4.6, 5.2, 5.0 | 21% | 55, 56, 59 |
| **And a round begins every 4 ms, whether or not the last has ended** | 2.2, 2.5, 2.9 | 9% | 50, 50, 56 |
| And every such call may bring the catalog | 3.2, 2.4, 2.3 | 10% | 56, 54, 54 |
| No check of the guess at all, which is unsafe; one seed | 0.4 | | 49 |

**The aim of 50 was missed.** The test first asserted it, and failed with 52. The last row shows that the rest is steps and fetches, so the test now asserts the first column.

**Overlapping also brought [a wrong answer](../bugs/v8-an-overtaking-round-had-an-old-catalog.md),** since mended. We had assumed that a later round has a catalog at least as new as an earlier one's, which is false if it ends first.

## What it costs real processes

Twelve nodes had two cores each on a quiet machine, a million listings in memory, and 7,000 searches a second with their edits, for 8 s. Its kernel could not delay packets. So a trial build had the nodes take their cores for their own,
and their rounds for 2 ms longer than they were. Only figures of one column can be compared. All verdicts were `ok`.

| The workers' cores; search p50 / p99, ms | First run | Second | Third |
| --- | --- | --- | --- |
| As built | 11.62; 8.1 / 20 | | 11.16; 8.2 / 20 |
| No early hedges of steps, heartbeats or ranges elsewhere | | 10.47; 7.9 / 20 | |
| No gap between rounds, but that of the waves | | 11.12; 5.1 / 13 | 11.45; 5.5 / 14 |
| A connection yields before a write only while that gathers frames ([the patch](stalling-machines.patch)) | 11.60; 8.3 / 21 | | 11.05; 8.0 / 19 |
| That, and probes run in their connection's task | 11.49; 8.3 / 20 | 10.18; 7.2 / 18 | |

- **Hedges and heartbeats cost nothing that could be seen.** Few passes are dear at this size, though.
- **The gap between rounds saves 3 to 6% of the workers' CPU, and here it cost 3 ms at the median and 6 at the p99.** These searches crossed no network, and so ended long before their rounds. With a network, in the simulator, it cost nothing.
  The gap is at most two true rounds, so a quick network has a short one.
- **The last two were meant to save wake-ups, and were not kept.** On shared cores at 12,000 searches a second, the patch took the workers from 15.67, 15.58 and 15.70 cores to 15.32, 15.43 and 15.69, and the nodes' total did not fall.
  Without edits, the kernel's two functions for waking and switching threads still had 21% of the samples.

## What is left

- **A search's own gateway.** Its requests and answers cross that machine three or four times. Handing a whole search to a healthy gateway would leave two, which is too many at a third of the cores stolen, so it was not built.
  Clients have to leave such a gateway, as they do behind a balancer that goes by requests in flight.
- **With one member out, every search waits for each stall of both others.** Two replicas of any set would give a safe upper bound on the watermark, but under steady writes that is an epoch which nobody has confirmed.
  One member would do only if the absent one were fenced, and if no gateway could yet have had a higher epoch confirmed. That is a new protocol. Until then, members belong on calm machines.
