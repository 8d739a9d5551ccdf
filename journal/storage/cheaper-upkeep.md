# Cheaper memtables, flushes and merges

> **In short.** A group's side of an edit went from 28.2 µs to 20.1 on one replica, with the same bytes in its lists. **The aim was 15 with the partitions' stores, and is missed.**
> What is left is some 450 cache misses for each version that is written, and each version is written about three times.

**The problem.** Memtables, flushes and merges took over half of an edit, and [covering lists](covering-lists.md) had made flushes twice as dear.

All figures are CPU time on a machine that other work kept overloaded, so only pairs that ran side by side compare, and those to about 5%.

| µs for each version and replica | Apply | Flush | Merge | All |
| --- | --: | --: | --: | --: |
| An edit, `6d0c2635` | 7.3 | 9.2 | 11.7 | 28.2 |
| An edit, `809a5795` | 4.7 | 7.1 | 8.3 | 20.1 |
| A loaded version, `6d0c2635` | 3.2 | 11.1 | 2.9 | 17.1 |
| A loaded version, `809a5795` | 2.5 | 8.8 | 2.0 | 13.3 |

That is `search_cost DIR --listings 2000000 --groups 4 --edits 2500000 --edit-rate 12000 --searches 200`, once. About 0.7 µs of the gain in applying is from feeds that arrive in the order of the stripes.
A partition's store takes about 2 µs more.

## Each change

These are from profiles of one group of four, which was fed the same recorded feeds each time: 2 million listings, and then 2 million edits. They are means over both, in µs.
The files' checksums were compared after each step, in both formats, and differed only where that was meant.

| Change | Gain by itself |
| --- | --- |
| Postings are offered as arrays of offsets, short lists queue while their rows are fetched, and a merge reads its sources through one verified buffer. A list that no other source has keeps its packed features. | An edit's flush 8.8 → 6.6, with the next row. Merges 11.1 → 10.1 ns a byte. |
| A cache of recent words, with one miss and no branch, is in front of the vocabulary. | Looking words up: 1.6 → 1.2 |
| Their counts are added in a loop of their own. | 1.2 → 0.8 |
| A merge joins its features' runs from both ends at once. | Sorting them: 0.11 → 0.06, where merges took 1.5 in all |
| A memtable's slot holds its term, list, count and parity, and an undo takes 8 bytes and not 12. | Inserting: 2.0 → 1.6 |
| An epoch's feeds go into each stripe together, its kills are made in one go, and a column's shape is sought from the end. | Kills 0.25 → 0.16. It is meant for small epochs with cold caches, where finding terms took 5 µs, and was not measured there. |
| A list without codes has bounds only from 1,024 postings on. | About 0.4 of a version's merge, which is near the noise; 1% of the bytes |
| Sources are cut into tokens eight at a time, and not four. | A partition's flush: 2.2 → 1.8 |
| A checkpoint goes from one newly dead row to the next. It visited every row, which was 1.4% of a term node at 400 million. | Not measured |

## A load merges less

A table is held to five segments only for the sake of searches. While it takes over 200 KB for each read, it may now have twenty, and is brought down afterwards by wide merges.
On a disk that writes 800 MB a second, bytes are what limit a load. This was not timed apart. Its price is that those merges run in the first half minute after the load.

## The policy is near its best

A model had 10 million listings in 4 groups, 60,000 of the benchmark's edits a second, and a flush every 10 s. A dead row counted for a quarter of a living one.

| | Versions merged for an edit | Segments | Size over the living |
| --- | --: | --: | --: |
| **As it is** | **2.17** | **4.4** | **1.24** |
| Six segments; eight | 1.98; 1.73 | 5.3; 7.1 | 1.25; 1.26 |
| A merge may join the whole table | 2.14 | 4.1 | 1.22 |
| That, with 35% dead | 1.92 | 4.0 | 1.26 |
| A flush every 20 s | 1.70 | 4.4 | 1.23 |
| Five other weightings of size and garbage | 2.17 to 2.40 | 4.3 to 4.6 | 1.22 to 1.24 |

A segment costs each search about 20 µs, and a tenth of a merge for each edit costs it 3. So no row pays clearly. The fourth would double the disk during a merge, and the fifth has searches read a third more of the memtables.
At 400 million the model merges 4.8 versions for an edit.

## The floor, and wrong guesses

A random read took 5 ns from 16 MB and 12 ns from 256 MB, however many overlapped. A version makes about 450: 55 terms into the memtable, 49 words to number, and a row for each of 30 postings each time that it is written.
So this format's floor is near 3 µs for applying and flushing, and 2 for each merge, or 7.5 an edit.

- **That the iterators were the cost.** Rewriting the writers gave a sixth. They had mostly been waiting for memory.
- **That one pass of a radix sort would do for long lists,** whose features have low numbers. It gave nothing, and was taken out.
- **That loads could not pass stores on this machine,** which would have made every loop without branches serial. They can.
- Up to a fifth of a profile is the first touch of a page, at 2 ns a byte, where a virtual machine gives free pages back to its host. That includes the page cache, so fewer bytes are also less CPU.

## Not built

| | Why not |
| --- | --- |
| One replica flushes and merges, and the others copy its segments | It is the only way seen to halve the rest. One node's bad memory would then spoil all three, and replicas would have to flush in step. |
| A flush joins the youngest segment at once | About 2 µs, by estimate. Searches would read the memtable for longer. |
| Searches make the bounds of tags' lists, when they first want them | About a fifth of a merge, by the profile. The first search of a long list would read millions of rows. |
| A copy of the rows' fields in memory, for the writers | It has the same cache misses, and takes 800 MB for the largest merges. |
