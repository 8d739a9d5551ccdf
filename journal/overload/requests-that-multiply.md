# A fuzzer for requests that multiply

> **In short.** `testing/amplify` builds valid requests from a grammar, with sizes at their limits, and watches real nodes' memory and the watermark.

**The problem.** The fuzzers in `testing/fuzz/` had nothing more to show, and a reviewer still stopped the cluster with a bulk of 139 KB.
They mutate bytes and wait for a panic. These requests were valid, and their cost was a product: of a patch's repeats and a document's
size, or of a pattern's stars and a document's keys. No mutation of a small input gets there, and nothing panics.

## The design

[`testing/amplify`](../../testing/amplify/README.md) builds requests from a grammar and draws every size alone.

- **A third of the sizes are at their limits, and a third are tiny.** Drawn evenly on a logarithmic scale, two sizes would seldom be large
  together. The tiny ones matter as much, since a body has only so much room, and the worst items are small and many.
- **Real processes, watched from outside.** The simulator's work takes no time, and a count of allocations inside the process would have
  missed the largest finding below. The price is that times depend on the machine, and that a case takes seconds.
- **It reuses** `epochal cluster up`, the benchmark's view of a cluster's processes, and the referee's client.
- **It names the large sizes** of each request. That was enough to explain most findings without reading a body of megabytes.

## What it found

All runs are of release builds with `--memory 1G`, on 32 cores with a load average of 30 to 110, which makes every standstill longer.

| Build | Cases | Past `--memory` | Watermark stood 2 s | Late, or work went on |
| --- | --- | --- | --- | --- |
| `2cfd397`, seed 1 | 40 | 11 | 12 | 2 |
| With accounts, the budget of an epoch, and the first four fixes below, seeds 1 to 3 | 232 | 2 | 4 | 2 |

In several runs on `2cfd397` it came upon most of the reviewer's kinds: patches of a large document, stars in `_source`, an `_mget` that copies its
URL, histograms in an `_msearch`, highlights, and a bulk of new indexes. These were new:

1. **A node of 1G rested at 700 to 900 MB, of which under 130 were in use.** See below.
2. **Every request that waited for its epoch fetched the whole catalog** from two members, if that had changed. With 23 bulks that each
   created 256 indexes, the gateway grew by over 1 GB. Now only the round of reads fetches it, and those bulks add 160 MB. Test:
   `requests_that_wait_together_do_not_each_fetch_the_catalog`.
3. **A pattern of 7 MB for aliases went whole into the coordinator's log,** and was copied for each index that its action named. It may now have 1,024
   bytes. Test: `a_huge_name_is_refused_before_it_is_paired_with_every_index`.
4. **A bulk could draw on the reserve of every partition,** and a small cluster has four on each node. It now draws no more on all than one
   write may on one.
5. **The status built a tree of JSON for every shard of every index.** Fourteen of them at once, with 257 indexes, took 580 MB. It now writes text, and
   `_cat/shards` is charged for its rows. Test: `tables_of_shards_keep_to_the_memory_budget_and_the_status_is_still_given`.

### Memory that nobody was using

The first guess was a leak, as the size only rose from case to case. A build that counted allocations showed 717 MB resident and 99 MB live. The
allocator keeps pages for each thread, a node had 30 to 70 threads, and they were asked to give those up only past five sixths of the budget.
That leaves 1.3 GB of room at 8G, but 170 MB at 1G. The same eleven cases, without the writes after the first bulk, were run with each option:

| | Peak, MB | Largest node at the end, MB |
| --- | --- | --- |
| As it was | 927, 966 | 814, 825 |
| **Threads tidy from half of the budget** | 767, 906 | 576, 666 |
| `MIMALLOC_PAGE_FULL_RETAIN=0` | 960 | 848 |
| mimalloc built without its pages of 4 MiB | 928 | 764 |
| Both that and tidying from half | 712 | 496 |

Threads now tidy within 512 MB of the budget, and not below half, which changes nothing from 3G up. The last row is better still, but it
is a flag for the C compiler that would change every node, and what it costs a search was not measured.

## What came after

It left three findings open: a long phrase that ignored its timeout, and two bulks of distinct keywords. [The attack by hand](an-attack-by-hand.md) has
their cures, what the fuzzer found next, and what is still open.

## After analyzers, aggregations inside others, and templates

The generator was taught all that had been added since it was written. Its first version had a third of its indexes refused, for too many filters, and so
tested little; the table of statuses showed that. Then 383 cases on a release build (`--seed 3`, and `--seed 4` without most plain writes) and 51 on a debug build showed two faults.

| What | Before | Cause | Cure | After |
| --- | --- | --- | --- | --- |
| Searches of 7 KB, in three cases; in a fourth, work that went on for 10 s after the timeout | Over 1,024 MB | A query string has each letter of a prefix or a fuzzy word analyzed by itself. Each got the budget of a whole *document*, and a character filter made 100 MB of one letter, which nobody was charged for. | Analysis is first tried with an allowance of 250 KB. Past that it is charged to the request and leaves the workers. | 215 to 545 MB |
| Three bulks of 94 KB that name new indexes | 953 MB, and the watermark stood for 1.9 s | Each proposed 256 copies of a template with 1,000 aliases, all at once. | A request proposes 32 KB of new indexes at a time. | 59 MB, and all refused in 0.2 s, for the same bulks sent by hand to a new cluster |

Our first guess for the searches was the expansion of their fuzzy words. What the cases really had in common was the index's analyzer, which `--save` now makes easy to see.

Six more findings, on a debug build with a load of 60 on 22 cores, were a watermark that stood for 2 s during a large write. On a release build the same cases held it for 0.6 s at most.
With both cures, 217 cases of `--seed 5` had one such finding on a release build, for a bulk of 15 MB at a load of 55. Alone, that case held the watermark for 0.6 s.
