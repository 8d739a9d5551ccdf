# Where an edit waits

> **In short.** At 400 million listings, most of an edit's time was waiting that the protocol does not need: a relay, gateways that were in only every second epoch, and threads that had no core.
> Those are gone. **An edit's CPU and an epoch's fixed cost are only a little lower.**

**The problem.** At true size the edits [missed their limit at all times](../scale/the-peak-with-two-round-trips.md#what-got-worse).

## The chain

With a relay, an edit had twelve hops and three syncs in a row. The times are medians at 400 million listings on `c619ccb6`, from the nodes' traces of one run each, on hosts that took 30 of the 255 cores away.
A replica's step ends when a majority of every set has ended it.

| Step | Hops, syncs | Edits alone, ms | At the peak |
| --- | --- | --: | --: |
| Waiting for a batch | | About 50 | About 55 |
| Staging, proposing, and waiting for the seal | 3, 1 | 65 | 73 |
| Committing the epoch | 2, 1 | 12 | 26 |
| Its way to the partitions | 1 | 7 | 10 |
| Applying it there | | 28 | 36 |
| Digests, and feeds through the relay | 3 | 30 | 62 |
| Applying and logging it in the groups | 0, 1 | 16 | 13 |
| Reports through the relay | 2 | 23 | 26 |
| The notice, and the watermark's way to the gateway | 1 | | |
| **An edit, as its client timed it** | 12, 3 | **219** | **260** |

Medians do not add up, and the first row is half of the time between one gateway's batches. Three things stood out:

- **A gateway was in only every second epoch.** It had one batch under way until that was sealed. Epochs were 57 ms apart, and the batches of two gateways 94 and 118.
- **The relay** sends each feed twice, in a burst, through a document machine's tunnel. That tunnel took more CPU than applying did.
- **Threads waited for each other.** A partition applied on one niced thread, at 46 µs an edit, on a machine that was half idle. A group's helpers ran for half a core in all and waited for 17, and their caller waited for each to start.

## Trials on the rig

[The rig](../../bench/rig/README.md) got the same 54 nodes. These are of 2,000 searches and 20,000 edits a second with `stalls`, on 32 quiet cores, **with free syncs.** Switches took turns within one run, three slots of 2 s each.

| | Edits' p50, p99, ms | Searches' p99 | Cores | Sent, MB/s | Packets a ms |
| --- | --- | --: | --: | --: | --: |
| As it was | 133, 214 | 39 | 16.7 | 239 | 107 |
| **No relay** | 114, 188 | 37 | 15.5 | 139 | 103 |
| That, with a pause of 50 ms | 116, 193 | 38 | 16.4 | 141 | 106 |
| Of 35 | 113, 188 | 40 | 17.2 | 146 | 121 |
| Of 25 | 104, 209 | 43 | 17.3 | 148 | 135 |

Each of the next was on in half of 16 slots, without a relay and with a pause of 35 ms. The figures are percentages, with a standard error of 3 to 5.

| | Edits' p50 | Their p99 | Searches' p99 | Cores | |
| --- | --: | --: | --: | --: | --- |
| Partitions at the normal priority | -7 | -8 | -8 | -4 | Kept, and the priority was deleted |
| A batch waits for its epoch at all three members, and asks again after 200 ms, not 40 | -11 | -10 | -7 | -2 | Kept |
| A late feed is asked of another zone after 10 ms, not 50 | -8 | +2 | +3 | +1 | Not kept |
| A batch leaves one usual staging before the seal, not two | +26 | +3 | +2 | -4 | Not kept |
| The leader waits for no regular | +8 | +2 | -5 | -4 | Not kept |

On twelve nodes with 10 million listings and more searches than the cores could bear, the normal priority took the edits from 367, 826 to 294, 583, in ten slots each. Searches were refused alike.
**What it costs searches just below capacity was not measured.** It [once helped them](../request-path/giving-way-to-searches.md), but together with niced merges, which now take only spare cores.
