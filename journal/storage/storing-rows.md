# Storing rows

> **In short.** The store holds immutable rows, one for each version. Epochs exist only in memory, for the last seconds, so a segment on disk has none.
>
> **Since then.** Pins [keep no checkpoint of their own](version-pileup.md#pins), merges [are lazier](writing-less.md#merging-less), rows
> [are packed by the bit](fitting-in-memory.md), and every 64 bytes [have a checksum](../repair/verifying-reads.md).

**The problem.** [Versions](../replication/versions-instead-of-ordinals.md) make every edit a kill and a new row, in every group. At
the peak, 12 nodes each take 60,000 of those a second, and share a disk that writes about 220 MB/s. Yet any epoch of
the last seven seconds must read exactly.

All figures are from `cargo run --release -p epochal-store --example churn`: one node's group and partition, with a
quarter of the terms and sources each, 10 million of the benchmark's listings, and 256 MiB or 20 s to a memtable. Other
work was loading the machine, so the times are rough. The byte counts do not depend on that, except through when
merges finish.

## Choices

- **Epochs only in memory.** A generation is flushed once the horizon has passed it, so a segment has no epochs, and a
  pin is just a checkpoint that is kept. Epochs in each posting were considered and not built: they would cost every
  search, for the sake of the last seven seconds.
- **Deletes** are an immutable bitmap for each checkpoint, and for later ones a bit and 32 bits of epoch for each row.
  A new segment takes them over in two passes, the second with the writer locked out, so no kill is sent twice.
- **Changes are grouped by term**, sorted and front-coded, with one net count each. A term that an edit keeps is written
  once, and adds nothing to the history of counts. An edit is 100 bytes for a group, and takes it 2.2 to 3.0 µs.
- **Columns lie side by side in a record**, not in separate arrays: a search reads several columns of rows that are far
  apart. This was reasoned, not compared.
- **Block bounds are exact**, in the column's own width. Quantising was rejected on paper: one outlier spoils a linear
  scale, and exact bounds come to about 20 bytes a block.
- **Terms at one seq in 64 also get a map**, since almost every probe of such a list would decode another block.

## Merging

| Bytes written for each edit, over the first 400 s | Group | Partition | Largest size seen, bytes a listing (4 nodes) |
| --- | --- | --- | --- |
| At 30% dead, prefer wide merges of equal sizes | 93 | 81 | 600 |
| **At 35% dead, take the deadest run; over 12 segments, prefer small merges** | 86 | 58 | 596 |

Over 600 s the second gave 84 and 62 bytes, which is 105 MB/s for 12 nodes at the peak, with 9 to 14 parts and up to
624 bytes a listing. Freshly loaded, it is 344. The first policy rewrote segments that were hardly dead, because they
made a merge wider.

**What failed.** Counts are stored as each segment's net change. A term that dies leaves +1 in an old segment and -1 in
a new one, and rewriting either removes neither. A test of endless edits showed the files not coming back down. The
policy now measures these debts, and merges the table when they reach a fifth of it.

## Reading

For a driving list with about 5,500 living rows:

| For each posting or row | At first | Now |
| --- | --- | --- |
| Decode | 2 ns | 2 ns |
| Find the row and check that it is alive | 62 ns | 26 ns |
| Gather a column | 45 ns | 30 ns |
| Probe another list | 25 ns | 19 ns |

**A wrong guess:** that decoding would matter. A dependent cache miss took 210 to 370 ns on this machine, and
overlapped ones 10 to 15 ns each, so only the number of cache lines and their overlap count. The gains came with
prefetching both bitmaps of deletes, and the second line of a load that straddles two. Huge pages did not speed up
overlapped misses in a separate test. Reading a whole such list still costs over 400 µs, so a search has to skip blocks.
