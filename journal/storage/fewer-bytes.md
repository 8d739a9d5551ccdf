# Fewer bytes for each listing

> **In short.** A listing went from about 800 bytes to 684, through fewer marks, better compression and narrower columns. Each group of terms costs 13
> more, so few large machines are best.

**The problem.** 256 cores have 915 bytes of memory for each of 400 million listings and each replica. The first load took about 590 in
15 groups and 210 in the partitions, and left each node with 3 to 5 GB of heap. It did not fit, and
[met the limits at no rate](../search/driver-runs-the-pass.md#at-400-million). The aim was 650. **It is now 684 with 15 groups, and 625 with 10.**

## The account

`BYTES=1 FORECAST=1 search_cost ...` walks the dictionaries, and prints where the groups' bytes go. A segment's size changes that, so we loaded only
3 of the 15 groups, each as one segment, and multiplied by five. A real segment has about 35 million rows. "Before" had 30 million and 25
marks, and "after" 12 million and 14. None of the rows was dead. These are bytes for each listing.

| | Before | After |
| --- | --: | --: |
| Records, in 14.1 of the 15 groups | 197 | 169 |
| Signatures, codes and marks beside the postings | 196 | 176 |
| Postings: of tags 50, of titles 23 | 79 | 77 |
| Checksums | 37 | 33 |
| Dictionaries, which shrink as segments grow | 23 | 27 |
| Maps of dense terms | 26 | 19 |
| Extremes | 17 | 17 |
| Skips, bounds and ranks | 14 | 14 |
| **The groups** | **586** | **531** |
| **The partitions,** in a cluster of a million listings, less their garbage | **210** | **151** |

**Each group costs 13 bytes a listing,** since nearly every version has a row in it. So 10 groups take about 472, and 8 take 448. Those two
are arithmetic. Nothing below saves as much as a few large machines do in place of many small ones.

## What was changed

- **Marks go only to keywords that are worth one.** A mark is a bit in 14 records and 11 postings, which is 3.3 bytes. Of 25 marks, 18 were on tags
  that are much written and never searched. Now, once an index knows of some filters, other keywords get no mark until searches show that they
  need one. Such a late mark counts only when the older versions have been reissued (`Split::make_filter`).
- **Sources** have [a larger codebook](compressing-sources.md#4096-tokens), which saves 59 bytes.
- **A column's few highest values are kept apart** (`segment/outliers.rs`). The highest price needs 17 bits, and 99% of them need 10. This is done
  only if a record then loses a whole byte, and for at most 4% of the rows, each of which takes two more cache misses to read. A field
  that few documents have now takes one bit. The effect on searches was not measured apart.
- **A keyword has a map only at one seq in 32,** and a word still at one in 64. Probing a tag between the two now decodes blocks. Nor was that measured apart.
- **A large table is rewritten at a tenth dead,** not 17%. That saves up to 55 bytes after an hour of edits, and as many dead postings in each scan.
  The policy's test loads 12 GB and edits all of it twice over. Its merges wrote so many times the table:

  | Dead at most | 17% | 13% | 11% | 9% |
  | --- | --: | --: | --: | --: |
  | A group | 17.8 | 19.1 | 20.2 | 22.0 |
  | A partition | 14.9 | 16.1 | 16.6 | 18.5 |

## The heap

With counters in the allocator, a node that took 14,400 edits a second had 180 to 280 MB in use and 660 resident. The rest is
[freed pages that it keeps](../request-path/keeping-freed-pages.md). It was meant to give them back after a load, but took a load of ten minutes for its usual size,
and so never did. Now it also does so when the bytes of large blocks in use have fallen by a third. And it does every five seconds while heaps and
mapped files take over 80% of the machine, since a kept page then pushes out one that searches read. Both rules have unit tests.
**Neither has been measured on a full machine,** and the second does not know of a container's limit.

## Not built

| | Would save | Why not |
| --- | --: | --- |
| Records that end at any bit | 0 to 13 B | Here it would be about 3 of 96 bits. |
| Codes by the bit: a title's length and its category in two bytes | 11 B | Scans compare whole bytes. |
| Tags in groups of their own | about 20 B | Title words alone put a row in 9 of 15 groups. |
| A checksum for 128 bytes | 20 B | Every row that is read would take two cache lines. |
| Dropping logs from the page cache | about 8 B | They are trimmed within a minute, and the kernel evicts them first. |
