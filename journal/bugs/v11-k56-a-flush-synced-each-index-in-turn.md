# K56: A flush synced each index in turn

**Found by** [a rerun of old failures](v8-failures-under-load-that-were-run-again.md#many-indexes-and-slow-syncs). With 300 indexes and syncs of 20 ms, all writes stood for 5 s, and some timed out.

**The cause.** A flush synced two files for each index, one after another, and applying waited for it.

**The fix** is in `segment/breaks.rs`. A flush syncs its small files sixteen at a time, and all of them before its manifest. A node's flushes take turns at that. Large files are synced as before.

**The test** is `many_indexes_and_slow_syncs_hold_the_watermark.py`.

| | Where the data was | The slowest write, s | The longest wait for a flush, s |
| --- | --- | --- | --- |
| Before | In memory | 4.9, and two failed | 8.9 |
| 32 files at a time, from each store | In memory | 0.15 | 0 |
| The same | On a disk that compilers shared | 3.8, 1.1, 2.3 and 0.6 | 0, in the three that were traced |
| **16 at a time, in turns** | On that disk | 0.34, in one run | 0 |

**What failed.** In the third row, the logs' own syncs took up to 1.4 s. Up to 768 syncs could be in the disk's queue then, so the turns were added. The compilers may have been the cause as well: the two were not told apart.

**What it costs.** A thread for each file of a batch, for as long as its sync takes. Merges and copies still sync one file at a time, since no write waits for those.
