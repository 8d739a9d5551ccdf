# Fewer packets: what it costs to be fifty machines

> **In short.** From nine machines a zone the roles are parted, epochs come less often as a cluster grows, and a gateway times its batch to the next
> one.
>
> **Since then.** A wave's fetches [share one call](../search/fixed-costs.md#what-was-changed), which replaced holding them back on the connection. Busy epochs
> [are 50 ms apart](../writes/cost-of-an-edit.md#against-2cfd397-with-the-new-search), not 40. The gateways [have moved to the term nodes](the-peak-for-half-an-hour.md), from eight machines a zone.

**The problem.** On 60 machines, 500 searches and 1,200 edits a second kept 75 cores busy, and 60,000 edits alone kept 80, of which
only 34 were in the nodes. Every packet there goes through a tunnel. Dividing the one by the other, each message cost a quarter of a
millisecond or so. The peak is to run on about 51 machines with half of their 255 cores busy, so messages had to be counted.

**How it was measured.** 51 real nodes ran on one machine, with 100,000 to 300,000 listings. A throwaway library, preloaded into each,
read the frames in every `send` and counted them by request. A figure below is **socket writes a second between nodes**, both ways, over 5 s of one
run. Other work kept that machine two to seven times overloaded, so **no latency or CPU time from it is worth comparing**, and
none of this has the round trip of a real network. Hot terms were being reissued in most runs, which seals epochs too.

## What an epoch and a search send

With G gateways in all, P partitions and T groups, each on a node of its own or not:

| | Calls | 17 nodes a zone that do everything | 6 gateways with documents, and 11 term nodes |
| --- | --- | --: | --: |
| Staging and results | 4 G P | 3,468 | 432 |
| Feeds | 3 P T | 867 | 198 |
| Reports, following the epochs, digests | 9 (P + T) + 15 P | 561 | 243 |
| Proposals, and waiting for the watermark | 3 G | 153 | 54 |
| **A busy epoch** | | **5,049** | **927** |
| A search's fetches | up to P | 13 | 6 |

Nothing in an epoch depends on how many edits it holds. So there are two things to change: who has which role, and how many epochs there are.

## Before and after

| Socket writes a second | Mixed, before | Mixed, after | Parted, before | Parted, after |
| --- | --: | --: | --: | --: |
| 500 searches and 1,200 edits | 205,000 | 71,000 | 67,000 | **29,000** |
| of which feeds | 113,000 | 32,000 | 25,000 | 7,700 |
| of which reports, following and digests | 71,000 | 20,000 | 28,000 | 8,700 |
| 30,000 edits | 181,000 | 118,000 | 54,000 | **22,000** |
| of which staging and results | 106,000 | 76,000 | 20,000 | 9,200 |
| of which pings | 6,200 | 5,000 | 14,400 | 700 |
| Fetches, for 490 searches a second at each of 3 gateways | 12,000 | 9,900 | | |
| Fetches, for 1,400 at each of 2 | | | 6,900 | **3,500** |

*Before* is `1dc378b`, and *after* is that with `5b5e38b`, whose busy epochs were 80 ms apart in both layouts. The parted one now seals every 50 ms, which
by proportion makes its 22,000 about 35,000. The machine was more overloaded in the runs before, which made for fewer epochs and more pings. Idle, the
parted cluster makes 2,000 writes a second and takes 0.3 cores, so timers, heat sampling and check-ins were left alone.

## What was changed

**The roles are parted from nine machines a zone** (`epochal/cluster/plan.rs`). A third are gateways with documents, and the rest hold terms. This is the
largest saving, and took no code in the nodes. Fewer gateways would save more: 2,800 searches a second took 14,300 writes through two, and 10,700 through one.
But a gateway runs only 96 short reads at once, and its own CPU is not small.

**The pause between epochs goes with the square of the data nodes** (`coordinator/server/pace.rs`), as the feeds do: 3 ms for 12 nodes as before, 11 for 24, and 50 from
50 on, where it was 13. A busy cluster pauses for 40 ms as before, and up to 80 if gateways times partitions is large. It used to count every node that had ever
registered, so after 200 gateways had come and gone a write on three nodes took 51 ms and not 10. Removed nodes now count for nothing. The pause also ends as soon as
a full epoch is waiting, or it would limit a load to 45,000 listings an epoch.

**A gateway times its batch to the next seal** (`gateway/write/timing.rs`). It has one small batch under way, and used to send the next as soon as that was sealed.
That batch then sat at the leader for a whole pause, and an edit that had just missed it waited for two. Now each verdict says how much of the pause is left,
and the batch leaves twice its longest recent staging before the end. In the simulator the median write of 51 nodes takes under one and a half pauses, staging
and applying included, and without the timing it does not. The price is that a batch which misses its epoch is later than before, by that margin. On 12 overloaded nodes with 4,800 edits a second, the
edits' p50 and p99 were 50, 94 and 46, 90 ms, against 52, 74 and a spoilt 91, 284 before. So **the median gains, and the p99 may lose where staging is erratic.**

**A page's fetches wait for each other** (`gateway/waves.rs`; they have since come to [share their calls too](../search/fixed-costs.md)). Reads already [set out in waves](../request-path/reads-in-waves.md), but their searches take different
times, so each then fetched alone. A fetch now has a time by which it must leave, the same for all of a wave, and its connection writes at that time or with the first
request that cannot wait. The replica answers them in one write too. The gap is the one between rounds of the watermark: none at a calm gateway, and at most 5 ms.
It now grows with reads times partitions, and not with reads alone. A busy search pays up to 5 ms for this, and 2.5 on average.

**Results are not late before the watermark is there.** A gateway pinged a partition that had taken 25 ms over an epoch, and asked a second after 50.

## Wrong guesses, and what was not built

- **That epochs should be as long as the limit on edits allows.** The first version made them 80 ms for any 45 nodes. But a group's steps
  [wait while it applies an epoch](../request-path/giving-way-to-searches.md), for a time that goes with the epoch's size, and it is the searches' limit that is tight. In the parted
  layout 80 ms saves only a twentieth of the peak's messages. Both were run at 60,000 edits a second, and the machine could carry neither, so this is reasoned and not measured.
- **One call for a node's fetches.** Frames that share a write already share the packet and the wake-up. What is left is about 6 µs a call.
- **No round for the watermark.** If acknowledgements waited 20 ms, a read could use any view that was asked for in the last 20. But then freshness would depend on clocks,
  and the rounds are only a tenth of a search's messages.
- **One gateway a zone that stages for all.** It would save up to 5,000 writes a second of the parted layout's, and add a hop and a way to fail.
- **Reports without replies, and epochs that are pushed.** TCP acknowledges a lone message with a packet of its own, so little would be gained.

## What is left

By proportion, the peak on the parted layout sends 85,000 writes a second for steps, 62,000 for clients, 35,000 for edits, 30,000 for fetches and 14,000 for
the watermark. The steps are those of a small corpus, two calls a search, and there will be more at 400 million. They hardly share writes, since a wave has only
one or two for each group. Reissuing for hot terms goes at a pace set by its own latency, so longer epochs slow it.

## Two bugs that the new timing brought out

Both were in the handling of full disks, and the simulator found them once its draws had shifted.

- **A full node never copied.** It waited until its peers had trimmed the log that it lacked. But it asked for that log once a second, and each request made them keep it.
  It now copies any checkpoint that is past its own log.
- **A node said that it served while writes were still refused on its account.** Its disk had room again, but there had been no coordinator to tell. It now counts as
  catching up until the roster shows that.
