# A nightly feed beside sellers' edits

> **In short.** A gateway's dry run now sets a request's grant, heavy batches begin with one at a time, and queued edits go before the next bulk. A write still waits for one whole bulk,
> and **with these changes alone the main job did not keep its limits beside eight streams of 5 MB.** [Later runs](a-large-epochs-timeline.md#with-all-of-the-changes) sometimes did.
>
> **Since then.** [A later entry](a-large-epochs-timeline.md) replaces the rest after a bulk, and [another](one-way-to-pace.md) the last section.

`bench/scenarios/feed.py` made these figures on 32 quiet cores, with builds without LTO. `687050f6` had one run, and the changed build two. That had the first two changes below, and the first form of [the bound on hedges](large-replies.md).

| | `687050f6` | Changed | Aim |
| --- | --- | --- | --- |
| The longest write beside a bulk of 99 MB, on 12 nodes | 0.87 s | 0.75 and 0.82 s | 1 s |
| A bulk of 10 MB with n-grams, on 3 nodes of 4G | Some items failed | Whole, with 1.7 GB resident | Whole |
| Edits' p50 / p99 beside eight streams, at 8,000 searches a second, ms | 196 / 607 | 545 / 1,226 and 343 / 642 | A p99 of 250 |
| The feed then, and alone, in thousands of listings a second | 76, 144 | 69, 173 and 58, 109 | |

`costly_bulks_stop_other_writes.py` held on four cores, with no write over 0.6 s. `huge_bulk_holds_up_other_writes.py` still failed there, with 2.5 s.

## The dry run sets the grant

The gateway already analysed the first 20 million units of a request, only to say yes or no. The grant went by bytes and items alone, which was wrong in both directions.
A bulk with n-grams ran out of it. And in D8's bulks, 60,000 deletes earned what six documents spent on one thread: 576 million units on nodes of 2G, which took 0.5 to 1.2 s in the check of promises, and 1,680 million at 8G.

| Option | Outcome |
| --- | --- |
| Let each item spend only what it has earned | Not built. It changes how logged epochs are applied. |
| Have the gateway refuse a document that is too costly | Not built. Only its partition knows of a precedent, and documents that just fit do the same harm. |
| **Grant by the estimate** | Chosen. It gives up to eight times as much for a byte, within the same bound on memory. A request with one heavy document gets about 346 million at 2G, and 506 million at 8G. |

The dry run sees only the first documents. A bulk that has its costly ones later is granted as before.

## Beginning with one

The budget for heavy batches was 1,200 million until it had been measured, and kept whatever cheap bulks had last taught it. So two or three costly bulks could share the first epoch. It is now forgotten after 2 s, as TCP's window is.
This was not measured by itself.

## Edits go before the next bulk

On six nodes and six shared cores, a trace showed one bulk of 5 MB under way at a time, for 150 to 360 ms each, and edits with a p99 of 502 ms. Those under 200 ms were followed at once by the next.
A gateway has one small batch under way, so the edits behind it waited for two bulks. An epoch that overruns its 60 ms is now followed by a rest of twice the overrun, up to 140 ms, if a light write has arrived meanwhile.

This and the final form of the hedges were measured only together, by turns with `fc72b947`, on six nodes of a machine whose load was about 160. At 500 searches a second, the edits' p99 went from 980 to 644 ms and from 1,043 to 365 ms,
and the feed from 13,900 to 19,400 listings a second and from 18,400 to 29,000. The feed's gain is probably the machine's noise, and so may part of the other be. They have not been run on quiet cores.

## One way to pace

There is one formula for what writes usually cost (`Portion::usual_cost`), where there were four, and slices and transfers share one `TokenBucket`. **The rest was not done, and pacing has more lines than before.**
Partitions still have two dry runs of their own, for patches of large documents and for tight disks. The gateway cannot replace those, since it has not got the old versions. The queues and the retries are as they were.
