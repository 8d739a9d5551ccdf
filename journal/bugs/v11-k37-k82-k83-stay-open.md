# K37, K82 and K83: three that stay open

Each was looked into, and no cure was built.

## K37: steady writes to very many fields

The memory of a node of 768M was read after each bulk of `steady_writes_to_very_many_fields_pass_memory.py`, on an optimised build.

| After | Segments | MB |
| --- | --- | --- |
| One bulk | Some 200 | 447 |
| Three | 2,300 | 617 |
| Five | 4,500 | 776 |
| Ten, and 30 s of rest | 6,400 | 966, with a peak of 1,256 |

Each bulk leaves a segment for each of 256 indexes in each of four groups, and each of those keeps about 80 KB, or 160 bytes for a column. The memtables are counted as 97 MB.
So a narrower `Layout` would not do: with half of its size, the peak would still be about 1,000 MB. Even with none it would be at the budget. A cure needs the layouts to stay in the mapped files, which is a new format of segments, and the memtables' columns to be counted too.

## K82: limits that refuse what 0.9 took

Of the two, that on a costly bulk is gone, since its rest goes on in instalments. Only an `atomic` one still has fewer items applied than in 0.9.

The limit on a new document stays. [Smaller grants](v11-k54-instalments-held-up-all-writes.md) divide a request between its items, and so do nothing for one item.
With the old limit, one edit [holds up all writes for 1.15 s](../overload/instalments.md#a-new-document). A cure has to share one document's fields among threads.

## K83: a scroll's id beside large searches

To compress the search was measured. One of 2,000 random ids has 80 KB, and comes to 44 with zlib and 37 with LZMA. A URL has room for 45, so that would not even double the limit.
It would pass the script only because that pads its ids with zeros, so it was left. The searches of 300 scrolls may have 600 MB, which only the partitions' disks could keep.
