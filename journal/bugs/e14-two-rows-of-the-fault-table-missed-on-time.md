# E14: Two rows of the fault table missed their limits on time

**How it showed.** `faults --seed 31` failed two rows on `de33e19`. In `freeze-leader` the searches' p99 was 442 ms. In `rot-leader` searches stopped for 149 ms, and edits for 262.

**What was run.** The whole table, once, with the same seed, on a release build of `a14b2f4`. It had 12 cores of its own, and shared the disk with eight builds.

| Row | Searches: longest gap, p99 | Edits: longest gap, p99 | Verdict |
| --- | --: | --: | --- |
| `freeze-leader` | 8 ms, 7 ms | 426 ms, 711 ms | Passed |
| `rot-leader` | 15 ms, 11 ms | 226 ms, **303 ms** | **Failed:** the limit on the edits' p99 is 250 ms |
| The other 26 | | | Passed |

So none of the three old misses came back, and there was a new one.

**Its cause** is very likely the shared disk.

- The slow edits were nearly all in one spell of 11 s, and searches were no slower in it. The row has ten like bursts of damage, over 60 s.
- The spell began while nothing was being mended. In it, copying a group of 110 MB took 2.0 and 2.4 s. Before and after, that took 0.6 to 0.8 s.
- The disk was not watched in that run. In the next 15 minutes, a process that synced 512 bytes at a time mostly took 1 ms, but had spells of 20 ms and of hundreds.
- To tell the disk from the server, the row was run once more, with its data in memory. The edits' p99 was 79 ms. The first run stands as failed.

**No promise was broken.** [The guarantees](../../docs/guarantees.md#under-faults) let searches stop for 100 ms, and acknowledgements for 250 ms, or 1 s if the leader was hit.
The row is stricter: it names no victim, so that the damaged node's own gateway is judged too, and thereby holds the leader to the limits of any other node. It was left so.
