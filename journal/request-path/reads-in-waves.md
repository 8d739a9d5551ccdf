# Reads in waves, and other small savings

> **In short.** A busy gateway asks for the watermark every few milliseconds, and all the reads that have arrived meanwhile set out together, sharing
> their system calls.
>
> **Since then.** Fat LTO is only in the `dist` profile. The other figures are of the first search.

**The problem.** With hot terms split and the features of a listings search added, 15,000 searches a second kept a
32-thread machine 92% busy. The profile was flat. Of the nodes' CPU: searching the groups 35%, the gateway 21%, applying
edits 15%, sending and receiving 7%, fetching documents 4%, logs 2%, flushes and merges 2%. No function had over 7%, and
that one was waiting for memory. A search makes about nine calls between nodes: two for the watermark, three steps and
four fetches, and at 1,200 searches a second for each gateway few of them shared a system call.

## What was tried

Ten million listings, 12 nodes, 16,000 searches a second offered, 10 s a run, three alternated rounds on an otherwise idle
AMD EPYC machine. **That rate saturated it**, which was a mistake: the cores in use then say little, and the latencies
more. Each cell has its three runs.

| Build | Rounds apart | Yield before a write | Threads a node | System cores | Search p50, ms | Search p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Thin LTO | 0.5 ms | No | 4 | 4.0, 3.9, 4.0 | 958, 82, 83 | 1,381, 233, 227 |
| Thin LTO | 4 ms | No | 4 | 3.7, 4.0, 3.9 | 115, 1,201, 134 | 446, 1,720, 321 |
| Thin LTO | 4 ms | Yes | 4 | 3.4, 3.6, 3.6 | 66, 152, 322 | 189, 425, 464 |
| Fat LTO | 4 ms | Yes | 4 | 3.6, 3.6, 3.8 | 64, 556, 54 | 196, 874, 207 |
| Fat LTO | 4 ms | Yes | 2 | 3.4, 3.6, 3.6 | 175, 32, 45 | 335, 133, 191 |
| Fat LTO | 8 ms | Yes | 4 | 3.7, 3.8, 3.8 | 42, 48, 52 | 153, 215, 180 |

Only one thing there is beyond the noise: spacing the rounds *and* yielding takes a tenth off the system time. Each alone
does nothing, which is why both were rejected [earlier](tuning-a-crowded-machine.md). A round releases its reads together,
but the connection's task used to run straight after the first of them. The fat build's runs took 4% less CPU in all,
though with other settings, so that figure is soft.

## What was kept

- **Rounds are spaced by the load:** not at all up to 300 reads a second at a gateway, and 5 ms from 1,300.
- **Fat LTO,** and `x86-64-v2` for its bit-counting instruction. The release build takes 4.5 minutes, not 1.5.
- **A fair share of threads,** 3 and not 4. On another machine, 2 gave a p99 of 178 and 115 ms at 16,000, and 3 gave 72.
- **Epochs of up to 40 ms,** not 25, reached only near 3,000 write requests a second. Edits had room in their limit.
- **A split term keeps to few groups,** and candidates are copied less.

They went in together. At 14,000 a second on the development machine, p99 was 63 and 138 ms before, and 81, 52 and 31 ms
after, in runs of 4 to 8 s that were not alternated. So no gain is claimed for any one of them.

## Wrong guesses

- **That AVX2 would matter.** `x86-64-v3` took a search from 542 to 524 µs, within the noise. It waits for memory.
- **That waves would save 15%.** The calls' cost is mostly in user space, spread over futures, timers and allocation.
- **That searches were slow from waiting for their own zone's replica.** The machine was simply full.

## Not tried

Results brought up to date from a cached epoch; a signature of a listing's words in its rows; maps for a memtable's dense
terms, whose probes are 7% of a search; and a cache of documents at the gateway, which saves a call only when it has every
hit of a partition.
