# Fitting 400 million listings in memory

> **In short.** To fit 400 million listings in memory, rows are packed by the bit, merges have a cap, and the epochs of deletes are forgotten once
> nobody can need them.
>
> **Since then.** [A second round](fewer-bytes.md) saved more, with fewer marks and earlier rewrites.

## The problem

256 cores come with 1,100 GB, which is 915 bytes for each listing and replica, files and heap together. Documents take 205 of
them. With 15 groups, the groups' files alone took 735, and the heap had been measured at 250. A merge could also write half of a
table at once, so data could fill only 60% of a disk, and a 12 GB group pushed 6 GB of itself out of memory.

## Where the bytes are

`search_cost DIR 4000000 15 3000` loads 4 million listings, edits one in five, and prints the groups' bytes. We walked the
dictionaries of its segments to divide them up. These are bytes for each listing, after the changes below:

| Rows | Signatures and codes | Postings of ordinary terms | Dense terms, with their maps | Dictionaries | Checksums | All |
| --: | --: | --: | --: | --: | --: | --: |
| 225 | 175 | 88 | 51 | 53 | 39 | 630 |

A version has a row in 14 of the 15 groups, so one byte of a row is 17 of a listing, dead versions included.

## The files: 735 bytes became 630

- **A row's fields take bits, not bytes,** and hold their distances over a common divisor, as Lucene's doc values do. The benchmark's
  prices all end in 49 or 99, which saves nearly six bits. A record is 13 bytes. It is still a whole number of bytes, so a field has the
  same shift in every row, and reading it costs a shift and a multiplication more. Records that end anywhere would save 10 B more.
- **There are 16 marks, not 32.** Long lists had planes for only 16 anyway. The 25 split terms of this run moved no more candidates.
  That was [wrong at 400 million](../search/driver-runs-the-pass.md#at-400-million), and there are 32 again, for about 50 B.
- **A term that is in fewer than one of 2^18 rows has no signatures.** At 400 million it has at most 1,500 postings, which one round
  sends. This run's segments are mostly too small for the rule to apply, so it is not in the figure, and its cost is not measured.
  The title terms with fewer than 16 postings in a segment have 11 B of signatures here, which suggests the size of the gain.

Postings scanned and candidates moved were the same before and after, and so were bytes sent, within 0.1%.
We left the maps of dense terms alone. They are most of those 51 bytes, but without one every probe decodes a block.

## Merges

A merge now writes at most 2 GB in a group and 1 GB in a partition, or an eighth of the table if that is more. With a fixed cap
the number of segments would grow without end. A table that is large enough to meet the cap is rewritten at 17% of garbage, not 27%.

The test in `store/maintain/policy.rs` loads a 12 GB table and then edits all of it twice over. We expected 8 or 9 segments and got 11
to 13: only neighbours merge, so full segments average 1.5 GB, and three more must be allowed or every flush would be merged at
once. Loading merges 4.6 times the table, and editing 6.6 times what is edited. We first tried 0.5 GB for partitions. The eighth
then took over early and crept up as the table grew, so that full segments were merged again and again.

The disk's reserve follows from the cap: 2.6 GB for a large group, the memtables, and 2 GiB of slack. So a 25 GB disk fills to 80%. The aim
was 85%, and we kept the slack instead. A merge that pays debts has no cap, since a debt cancels only when it meets its count. When one
finds no room, the policy passes it over until some other merge has been made.

## The heap: 92 bytes became 33

That is the anonymous memory of `search_cost` once it has opened the 15 stores, for each listing. Memtables come on top, and do not
grow with the collection: at most 250 MB each, or 9 B a listing at 400 million.

**Every row had four bytes for the epoch of its deletion,** though only a reader from before the deletion can tell. Now deletes are listed for
each run of 512 rows, and forgotten when no checkpoint, pin or snapshot that is still held is older (`segment/delete_epochs.rs`). Each run
has its latest epoch in front, so a fresh reader takes no lock. We thought of a list that is never pruned, which needs no holds, but it
would settle at 1.4 bytes a row. Taking the hold away from a pin's young segment fails four of the store's tests.

A merge also listed every row that it kept, 4 bytes each, and now lists 1,024 at a time. And each flush visited every row of the table
to tell the live docs of the dead. It now visits only words, and rows where one has newly died.

**Counting does not need rows.** `Part::alive` now reads one bit for each seq, where the live docs have four. It costs an eighth of a byte
a seq. In a trial of the two loops over 400 million seqs, with 4,096 postings at a time, these were the nanoseconds for a posting:

| One posting in | 16 | 128 | 512 | 4,096 |
| --- | --: | --: | --: | --: |
| The live docs, with rows | 3.3 | 5.2 | 12.2 | 12.6 |
| The bitmap | 1.5 | 1.8 | 4.9 | 8.1 |

## When it does not fit

Segments are mapped in huge pages, which is good until one is evicted. We dropped a mapped file of 256 MB from the cache and touched
it at 20 random places:

| Advice | Read for each touch | Time |
| --- | --: | --: |
| Huge pages, as before | 4.0 MB | 0.8 ms |
| None, which we had expected to be mild. This disk reads 8 MB ahead. | 6.8 MB | 4.3 ms |
| Huge pages while it is populated, and then random | 4 KB | 0.1 ms |

The last keeps every huge page that it has, so it costs nothing while all fits, and `Dir::map_resident` does that. The price is that a
merge, a copy or a long list also gets evicted pages back one at a time. We have not run a whole node short of memory.
First touches needed no work: opening a segment verifies all of it, which fills the page tables.
