# What a search costs outside its steps

> **In short.** The cost is spread thinly over much code, so what helped was what helps all code: optimizing the whole program, and huge pages for it.
> A borrowing parser and flat hits were reckoned to be large gains. The profile says otherwise, and they were not built.
>
> **Since then.** [The release build](the-release-build.md) has thin LTO and a profile, in place of fat LTO.

**The problem.** On three nodes at saturation, `b2e1ba4` spent 192 µs of each search on HTTP, JSON and planning, and 143 on the fetch, 530 allocations
and the rest. The floors are 30 and 3, and the budgets were 80 and 45. **Neither budget was met.**

## Where it goes

These are shares of the nodes' CPU, from one run of sampled stacks each, under searches alone. The second cluster was still reissuing after its load, which took about an eighth.

| | Before: 3 nodes, 300,000 listings, no LTO, a busy Xeon | After: 12 nodes, 3 million, LTO, a quiet EPYC |
| --- | --: | --: |
| Steps | 28% | 33% |
| The client's connection, in all | 39% | 19% |
| Of that, parsing JSON | 2.9% | 1.2% |
| Making a query of it | 3.9% | 1.8% |
| Planning, sending steps and merging | 10% | 4.7% |
| Writing to the socket | 3.6% | 3.5% |
| The partitions' fetch, in all | 7.4% | 6.4% |
| Of that, decompressing | 2.9% | 2.5% |
| Filtering `_source` | 2.7% | 1.2% |
| Sockets between nodes, and wake-ups | 6% | 17% |
| Across all of those: `memmove`; allocating | 6%; 3% | 4.4%; 3.8% |

No function of the gateway had over 0.5% by itself. A body of 300 bytes took 14 µs to parse, which points to cold caches more than to instructions.
The machines have no performance counters to prove that.

## Each change

| Change | Gain by itself | Method |
| --- | --- | --- |
| Fat LTO in `--release`, in place of a `dist` profile | 11% of a search, 5% of an edit | Alternated on `b2e1ba4`, 12 nodes. A clean build now takes 8 minutes on 32 cores, most of it on one. |
| Code in huge pages | 4% and 6% on the Xeon, and nothing that could be seen on the EPYC | See below. |
| A step is slow by its own time | At most 2.6% and 3.5% | That is the gain from having no slow mode at all, alternated on `b2e1ba4`. The change was not timed apart. |
| A call is encoded once | At most 0.5% | Half of what encoding steps took in the first profile |
| `_source` filters pass a list of strings at once, and compare a few patterns directly | 0.5 to 1% | On the Xeon, filtering went from 2.7% to 2.2% of a profile, while decompressing went from 2.9% to 3.9%. |
| No joint fetch where the gateway holds every partition | A wait, for no CPU | Side by side: 519, 493 and 476 µs a search, against 539, 476 and 473 |
| Options that are not given are not hashed | At most 0.8% | What hashing and removing keys took in the first profile |

Without LTO, three nodes side by side took 519, 493 and 476 µs a search with all this, and 549, 534 and 497 before. That includes a node's own calls running in their caller, and the cost of shorter waves.

**Huge pages.** The program has 31 MB of code, and a search runs a little on each of many pages. Three equal nodes ran side by side at 3,500 searches a second, some with their code
copied into huge pages. Those took 514, 533 and 513 µs a search, and the others 553, 524 and 556, in two runs with the roles swapped. What was kept has the kernel collapse the file's own
pages, so that nodes share them and profilers find the symbols. That maps 28 MB in huge pages on the Xeon. On the EPYC it mapped none after the start, and turning it on and off gave 17.2
against 17.5 cores at one rate, and 22.2 against 21.8 at another. That program had just been built, so its pages were probably dirty. It is now synced first, which was not tried there.

**The slow mode** was on for 91 to 100% of stretches, since it went by the time that passed, and a busy machine takes the core from some thread every second.
Each step then paid for two system calls, a yield and a task. Now the CPU clock is read after a stretch of over half a millisecond, and otherwise at most once a millisecond for each thread.
A stretch that may have waited for the disk still counts whole, since it holds its worker just as computing does.

**Encoding twice.** A value is tried in the first cluster version, and again whenever a field asks for a later one. A step's last field does. Calls are never stored or compared, so they now begin at the
cluster's version. That holds for fields of later versions too, which a marker at the front of a step would not have.

## Not built

- **A borrowing parser** could save part of 1.2%, and would touch fifty files.
- **Hits as flat arrays, and pages as ready bytes.** Coding hits and documents and writing the page were together about 2.5% of the first profile, with 8 to 10 hits a page. The new messages would have to stand beside the old for version 7.
- **Smaller futures.** Without LTO a search copied 630 KB in blocks of 400 bytes or more. About 100 KB were futures being moved, and most of the rest were a pass's masks.

What would close the gap is less code run cold: a profile-guided build (`tools/pgo`, 10 to 12%), or taking a wave's reads through each stage together on one thread.

## Holding the counts

`bench/costs` has a test of allocations, calls and bytes. It runs in the simulator, since with real threads the sharing of calls, and so every count, follows the machine's speed.
One seed was not enough: over five, an edit's bytes ranged from 3,153 to 3,377, and a search's calls from 2.23 to 2.37.
