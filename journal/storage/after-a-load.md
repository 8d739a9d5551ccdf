# The merges after a load

> **In short.** For a minute after a load, a group merges its backlog in one lane, with its usual rests. By a model that writes up to three tenths less, at a quarter of the rate.
> We feared that searches would lose more by meeting many segments for longer than edits gain. But [at 8,000 a second both gained](../writes/taking-turns-at-the-disk.md), with other changes.

**The problem.** At 10 million listings on one machine, [edits missed their limit](../../results/against-b2e1ba4.md#523f92b8) for a minute after a load. A group may have twenty segments while it is loaded, and five after.
So all twelve replicas found themselves far behind at the same moment, and each ran two merges without rests, on one disk.

The second lane was also wasteful. A merge beside another may write only a seventh of the table, so it joined pairs, which the next merge then wrote again.

| The real policy on a table of 1.9 GB; bytes merged for each that was flushed | During the load | After it, in two lanes | In one |
| --- | --: | --: | --: |
| 18 flushes, which is about what 10 million listings make | 0 | 1.33 | 0.94 |
| 25 | 0.40 | 0.56 | 0.60 |
| 40 | 0.57 | 0.42 | 0.42 |

So a load writes each byte of a group twice, which is the least for a table that ends in few segments. The logs write more than both together.

## Not chosen

| Option | Why not |
| --- | --- |
| Lean flushes under a load, since the merge makes again what they leave out | It was built. By reckoning it saves 5% of what a load writes. But a test showed that the last segments are not merged, and so stay lean for as long as nobody edits the index. |
| Lean segments always, for the size on disk | [Searches lose more](lean-segments.md#when). |
| Let the limit fall from twenty segments to five over some minutes | Each segment costs every search 20 µs meanwhile, and narrow merges write more in all. |
