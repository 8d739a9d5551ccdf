# Disks that fill together

> **In short.** Each node keeps a reserve on its disk. Once two nodes of a set are into theirs, writes are refused, while deletes and merges still have
> room.
>
> **Since then.** Merges [have a cap](../storage/fitting-in-memory.md#merges), so large indexes can fill 80% of a disk and not 60%.

**Problem.** The three replicas of a set hold the same data, so equal disks fill in the same second. A review gave each node
150 MB and wrote documents of 200 KB. Write 560 got a 504, with nothing free on any disk. After that nothing worked for good: deleting
the index takes an epoch, and an epoch takes a write to two of those disks.

**Who decides.** The options, of which only the last was built:

| Option | Why not |
| --- | --- |
| Partitions refuse to stage when their disk is low | It needs no message, but knows nothing of the groups' disks or the coordinator's, and the client would get a 503 after its whole timeout. |
| Replicas add their free space to their reports, and the leader refuses to seal | By then the write has been staged, which is the first thing that takes space. A client that retries would fill the disks with refused writes. |
| A ballast file, which a node deletes when a write fails | The space that it frees goes to whichever write comes next, so writes must be refused anyway. It would help against another program that fills all three disks at once. |
| **A node has the roster record that it is short, and gateways read the roster** | Chosen. Every gateway learns of a roster within 0.4 s, the rule covers every role, it survives restarts, and a write pays for one look at an empty list. |

Writes stop when *two* nodes of a set are short. One may fill and fail, as it may fail in any other way, and stopping for it would let the
smallest disk of any zone stop the cluster. Counting a dead node as short was considered, and dropped: with equal disks it changes nothing.

**How large a reserve.** A fixed share, such as OpenSearch's 5%, does not cover our merges: those of one table may write 65% of it
before they free anything, and replicas on one node can all be merging. So the reserve is that, plus the memtables, plus an eighth
of the disk up to 2 GiB. The price is that data can take only about 60% of a disk, where the manual already advised a third. Merges
that queued for one allowance of the whole node would let it go to about 90%, with more segments for searches to visit meanwhile. That was not built.

Since other programs can take the reserve, a merge also waits until its result fits. It used to fail, and take the node with it.

**The one disk that does fill could not come back.** The new simulated disks showed this. After the index was deleted, its node would have
fitted again, by copying its peers. But each incarnation ended within 70 ms, when some replica's log found no room, and before the large one had
found out that it needed a copy. Now a replica on a full disk that has been left behind copies first, and sees that through even if the incarnation ends.

**Results,** on three nodes with a tmpfs each:

| Load | Before | After |
| --- | --- | --- |
| 150 MB; one writer, 200 KB at a time | A 504 at write 560 with 0 MB free; the index cannot be deleted | A 429 at write 233 with 61 MB free; 10 s later the index is deleted, and writes are taken |
| 1 GiB; four writers of 1.9 MB bulks, which go on retrying for 150 s | Not run | 272 bulks taken and 1,714 refused, with no other answer. Never less than 382 MB free. The count and a backup have exactly the 54,400 acknowledged documents. Writes resumed 18 s after three quarters were deleted |

The first refusal comes early, as a fresh write is in the staging log, the epoch log and a memtable at once. In the second run it came
at about 33,000 documents, and writes resumed several times as logs were trimmed.

**In the simulation** a disk can now have a size, which the node's own files fill. The `FillingDisks` fault gives one zone or all nodes
anything from ample room to none. Its first sweep failed in 10 of 233 seeds, all for one reason: new points in time were refused for
want of space, which is documented, and which the checker had never met. It now accepts that only in a run where some disk has been short,
and a refused write only where disks of two zones have been.
