# Speculative reads

> **In short.** A busy gateway starts a read at the epoch that it expects, and checks that guess meanwhile. The coordinator announces each
> epoch a few milliseconds before it makes it the watermark, so that nearly every guess is right. It takes about a sixth off the median.
>
> **Since then.** Rounds [overlap, and are hidden up to 25 ms](../request-path/stalling-machines.md#a-gateway-that-is-far-from-everything).

**The problem.** Between machines, a search is mostly round trips. At 400 million listings and the peak, the mean search spent 6.6 ms learning
the watermark, 7.3 fetching, 4.3 on the way to its group, 4.3 on probes, and 1.7 working. In the slowest 6.5% every one of those waits had doubled,
as if the gateway's own machine had been slow for a moment. Asking a second replica cannot cure that. Only fewer round trips in a row can.

The watermark's round comes first, and nothing else waits for its contents but the choice of the epoch. That epoch changes only every 50 to 80 ms.

## The options

| Option | Verdict |
| --- | --- |
| Search at the last epoch known, and start again if the round finds a newer | [Rejected twice](where-a-search-waits.md#tried-and-no-better) for the work that it wastes. In the simulator's story, 44% of such guesses are wrong. |
| Mend the result with what the newer epoch changed | Deletes, counts, facets and weights must all be mended, and a mistake is a wrong answer. Not built. |
| Leases: no epoch is shown until every gateway has heard of it | One frozen gateway would stop every write until its lease ran out. Not built. |
| Commit wait: an epoch is shown only 15 ms after a majority has it, so a round's answer holds for that long | No round on the path at all, but freshness would rest on clocks. A virtual machine that is paused, clock and all, would give a stale answer as fresh. Not built. |
| **Guess, check the guess, and give notice of each epoch so that guesses are right** | **Built.** It is the first option, with the timing of the fourth. Clocks decide how often a guess is right, and never whether an answer is given. |

## How it works

1. When the replicas' reports allow a higher watermark, a member *announces* that epoch, and raises its watermark only after a *notice* (`coordinator/server/notice.rs`).
   To the protocol this is just a slow report, so the models and their proofs stand as they were.
2. Each round tells the gateway what is announced, and new reads start there at once (`gateway/watermark/speculation.rs`).
3. The answer is held until a round that began after the read arrived has found nothing higher, and some round has confirmed the guess.
   If a round finds something higher, the read is dropped on the spot and starts again, when it would have started anyway.

Writes wait for the notice too, so gateways ask for it, and only where it pays: with a machine of their own, 50 reads a second, and rounds of 1 to 10 ms.
The notice is three rounds long, and at most 15 ms. A gateway with a backlog does not speculate, since wasted work is the last thing that it needs.

Nodes that share a machine do without. Their rounds are quick, their reads must [set out in waves](../request-path/reads-in-waves.md) to save CPU, and at their capacity the edits' p99 has no 15 ms to spare.

## What it gave

Nine machines of 7 cores held 40 million listings, with a round trip of 1.4 to 2 ms. They took 12,000 searches and 28,800 edits a second, and speculation
was switched every 10 s within one run.

| Spans of 10 s, in order | Off | On |
| --- | --- | --- |
| Search p50, ms | 16, 14, 13, 14 | 15, 11, 12, 11, 13 |
| Search p99, ms | 41, 35, 32, 45 | 43, 31, 31, 33, 36 |
| Edit p99, ms | 150, 140, 140, 180 | 180, 150, 150, 170, 180 |
| The nodes' cores | 21.5, 21.1, 21.0, 20.1 | 22.7, 20.2, 21.2, 19.6, 21.8 |

So the median gains 2 to 3 ms, which is the round. The p99 may gain as much, but that is within the noise of these spans. Edits lose about 15 ms.
At 400 million listings and 12,000 a second, 4 of one gateway's 20,017 guesses were wrong, and the mean search waited 0.8 ms for the watermark. Without speculation, on other machines and at the peak, it had been 6.6.
When the nine machines were overloaded, with rounds near 10 ms, 9% to 13% of the guesses were wrong.

In the simulator (`cargo test -p epochal-sim --test speculation`), 1% to 2% are wrong, and 44% if the members give no notice. Leaving out either of the two checks
fails all three of its stories, each with a read that is not fresh.

## Wrong guesses

- **That this would bring the p99 within its limit at 400 million.** The slowest searches there are the dear ones, which wait for probes and for cores, and not for the watermark.
- **That the slowest hundredth would mostly be wrong guesses,** which is why this was put off. A wrong guess is known within a round, and costs CPU but no time.
