# Metering what a request makes

> **In short.** Whatever a request makes is first charged to its account, and every loop that a client can prolong looks at its deadline.
>
> **Since then.** Steps on replicas have accounts too, and the check of a phrase
> [does stop at the timeout](an-attack-by-hand.md#the-cures-and-the-wrong-guesses).

**The problem.** Somebody tried 189 bad inputs on `2cfd397`, and seven small requests took a gateway far past its `--memory` or its timeout. Most
needed only a read key. A gateway is usually also a replica and a member of the coordinator, so that is a node lost. Every one was within the
limits, because the limits were on what a request *is*: 8 MB of JSON, 1,024 searches, 65,535 buckets, 256 bytes in a tag. Limits multiply, and
nothing counted what a request *makes*.

| Request | Why it multiplied | Now, at `--memory 2G` | Peak |
| --- | --- | --- | --: |
| 12 searches of 12 KB, gzipped | A tree of JSON takes 100 times its text | 429 in under 1 s | 723 MB |
| An `_msearch` of empty histograms | 1,024 searches of 65,000 buckets | 400 in 0.8 s | 114 MB |
| Highlights of a 4 MB document | Two million marks, with long tags | 400 in 0.3 s | 376 MB |
| Highlights with 655,360 terms | Every word was compared with every term | 200 in 2.1 s | |
| An `_mget` with `stored_fields` in its URL | Copied for each of 65,536 documents | 200 in 0.9 s | 125 MB |
| A `_bulk` with `_source` in its URL | Copied for each of 100,000 updates | 400 in 1.2 s; since then the copies are shared | 363 MB |
| A `_bulk` of 2.9 million empty documents | 1 KB for each item of 16 bytes | 400 in 1.3 s | 563 MB |

These are of a debug build, on a machine with a load of 60 on 32 cores, as is most of what follows.

## Memory

**The options.** Only the third was built, so there are no numbers for the first two.

1. **More limits,** one for each product. That would have cured the seven, and the next attacker would find the eighth.
2. **Count in the allocator,** as ClickHouse does. It misses nothing and guesses nothing. But an allocation in Rust cannot fail gracefully, so loops would need the
   same checks anyway. A write must be refused *before* it takes its memory, which needs an estimate all the same. And the simulator would not run it.
3. **Charge an account before making something,** as Elasticsearch's circuit breakers and DataFusion's pool do. It is only as good as its estimates, and as
   whoever remembers to charge.

To make up for that weakness, the pool also hears the process's real size ten times a second, and large requests get only what is left.

**How it stays cheap.** An account is a counter that one request touches. It goes to the shared pool only for each 64 KB past the first 32.

**Whom it refuses.** A pool that is simply full would refuse a shopper because of somebody's export. So its last eighth is for requests of under 1 MB,
and with several API keys none may hold more than three times what is free. Nothing waits for memory: two requests that each hold half
and wait for more would wait for ever. The price is that several large requests that arrive together can all get a 429, as the twelve above did.

**The estimates,** against how much the gateway's anonymous memory grew. For a bulk that is less the growth of another node, which held the same replicas.

| Request | Charged, MB | Grew, MB |
| --- | --: | --: |
| A tree of 500,000 small objects | 964 | 583 |
| Ten `terms` queries of 65,536 values | 291 | 289 |
| 50 histograms of 65,000 buckets | 496 | 363 |
| Highlights in a million words | 207 | 155 |
| An `_mget` of 100 documents of 2 MB | 381 | 413 |
| A bulk of 200,000 empty documents | 173 | 160 to 210 |
| A bulk of 97 MB | 467 | 180 to 200 |
| 30 documents at once that each add a field, and have a text with 500 multi-fields: at first | 28 | **3,550** |
| The same, now | 2,237 | 1,980 |

The last was found only by making this table. A document that adds a field is analyzed on the gateway, to see that it fits, and nobody knows beforehand how
many terms that makes. To charge the worst case would refuse ordinary documents on a small node. So it is read with a small allowance, and again with four times as much until that is enough.

## Time

A timer ends a task only where it waits, so every loop that a client can prolong now looks at a deadline. The same call charges the account, so that
one is not remembered without the other.

To keep long work off the workers, each place used to estimate its own cost, and several had been forgotten. But **the account already says which requests are slow,** since most work is in proportion to
what is held. Past 1 MB, the whole request is polled on a thread that has handed its other tasks on. That covers the planning of a search too, with no change to it.
A second runtime of low priority was considered, and not built: its threads would hold locks that ordinary requests wait for, which [has hurt before](answering-in-time.md).

**The gateway that answered late while it held a bulk of 97 MB** was copying it on a worker: into slices, then into a frame for each replica, and then
into each connection's queue, with that queue locked. The replicas did the same in reverse. Now large frames are queued without a copy, what is left is done
off the workers, and a connection yields after 4 MB. Three nodes with one worker each took twelve such bulks, in release builds that took turns. A probe was sent every 3 ms:

| The slowest probe during each bulk, in ms | Median | Worst |
| --- | --: | --: |
| At the gateway, before | 86 | 254 |
| At the gateway, after | 14 | 32 |
| At the other two nodes, before | 18 | 81 |
| At the other two nodes, after | 14 | 24 |

**`witness --seed 1 --overload` on two cores** was run once, under `nice -n -10`, and passed: none of 282,495 answers was late. That is one run of a test that had
[failed now and then by a few answers](answering-in-time.md), and nothing here was aimed at a starved process, so it does not show a cure. The build before, run beside it, broke off
when a node did not recover within a minute.

## What it costs

Two clusters of three nodes, from the commits before and after, each held 100,000 listings and ran the referee's traffic at the same moment, so that both met the same
noise. All their CPU time was counted for 10 s, twelve times.

| | In all | Single rounds |
| --- | --: | --- |
| 2,000 searches a second | +1.2% | -7.3% to +7.1% |
| 5,000 edits a second | -0.9% | -4.6% to +4.7% |

That is too noisy to say more than that little changed. In a profile, the functions that charge and poll have about 0.5% of a search's samples and 0.1% of an edit's.
All readings of the clock, the old ones included, have about 1%.

## Wrong guesses, and what is left

- **That an unsigned counter would do for the pool.** One thread can give a chunk back just before another, of the same request, has drawn it. The test with four threads found that.
- **That a search could be charged for every reply.** A long one folds thousands into the same few buckets, and would be refused for memory that it never held. It is charged by
  its largest reply, so the buckets of a `terms` aggregation over millions of distinct values are not fully counted.
- **Checking a phrase did not look at the deadline.** 500 equal words against a document of a million of them took 54 s with a timeout of 2 s.
- **What a write shows of its documents is not known beforehand.** It is charged afterwards, even if that overdraws the pool. The cost of an epoch bounds it.
