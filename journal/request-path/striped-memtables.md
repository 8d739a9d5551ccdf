# Striped memtables

> **In short.** A memtable's terms are shared out among up to 32 locks, so a group goes on searching while it applies an epoch. An overloaded machine
> then answers about a sixth more searches. On separate machines no gain could be shown.

**The problem.** Clusters reached their limit with cores idle. Nine machines of 7 cores were offered the peak on 40 million listings. They refused 7% of the searches while
a quarter of their CPU was idle, and a search waited 12 ms in its replica's line for 0.7 ms of work. On one machine of 32 cores, the nodes never used more than 26.

**Why.** A group [paused its steps](giving-way-to-searches.md) while it applied an epoch, since both wanted the memtable's one lock. That entry reckoned the pause at a few milliseconds in forty.
But a profile put applying at about 3 µs for each edit and node. At the peak that is a sixth of the time, and every group pauses at the same moment, for the same epoch.
The account of a search's time hid this. Paused steps kept their slots, so those behind them counted as `replica_queue`, and `paused` showed 0.7 ms.

## The options

| Option | Verdict |
| --- | --- |
| Pause, as before (last in `a380d8b`) | Measured below. |
| Look the terms up first, and pause only to insert them | Half the pause at best. An epoch's 30,000 terms do not stay in the cache from one pass to the other. Not built. |
| Two copies of the memtable, read and written by turns | Twice the work of applying. Not built. |
| No lock, with atomics and chunked storage | Readers gallop through contiguous lists, which move as they grow. That takes much unsafe code. Not built. |
| Stripes by ranges of terms | An epoch's terms are sorted already, so nothing need be regrouped. But the boundaries must be guessed, and rising keys would all land in the last. Not built. |
| **Stripes by a hash of the term** (`26cd290`) | **Built,** in safe code. |

The writer regroups each feed's terms with a counting sort, and visits one stripe at a time. Rows and columns keep a lock of their own, which it takes once for each feed.
Each stripe counts its own undo records, by epoch. A memtable gets a stripe for every 512 terms that its predecessor had, so that thousands of small indexes cost no more than they did.

## The numbers

One machine of 32 cores with nothing else on it, 12 nodes and 10 million listings, on `--release` builds. The two commits took turns, and each cell has the three runs in order.
A rate lasted 15 or 20 s, with 2.4 edits for each search.

| Offered a second | | Pausing | Striped |
| --: | --- | --- | --- |
| 16,000 | Search p99, ms | 38, 25, 148 | 25, 75, 29 |
| 18,000 | Search p99, ms | 231, 154, 148 | 107, 133, 150 |
| 18,000 | Searches refused | 25,355, 3,152, 605 | 0, 597, 0 |
| 20,000 | Searches answered a second | 12,387, 17,768, 16,756 | 18,512, 19,493, 19,365 |
| 20,000 | The nodes' cores | 21.1, 25.8, 25.6 | 26.9, 26.0, 26.8 |

So an overloaded machine gets more done: its worst run with stripes beats the best without by 4%, and the medians differ by 16%. **The highest rate within the limits did not measurably rise.**

On the nine machines it made no difference that we could see: a p99 of 45 ms against 43 at 18,000 a second, and 82 against 69 at 22,000. That was one run each, and the striped one came just after a restart.
There the scheduler's trace showed another cause. On one machine in one second, a worker that was ready waited over 2 ms for a core 203 times, though the cores were idle for 29% of the time.
A woken worker [does not preempt](tuning-a-crowded-machine.md), and the tunnel and the host's agents took a core between them.

It was kept for the gain on a full machine, and because the pause and its special cases are gone.

## Wrong guesses

- **That the pause was why machines idle at their limit.** It was one reason, and not the larger.
- **That applying off the workers would then help.** Switched every 10 s at 22,000 a second, the p99 was 130 and 76 ms on the workers, and 170 and 60 off them.
