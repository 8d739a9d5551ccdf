# Lean segments, for a machine that is filling

> **In short.** A fifth of a group's bytes repeat its rows, which have to be in memory anyway. Merges now leave those and some others out when memory or disk is running out, and put them back when it is not.
>
> **Since then.** They are also [packed by the bit](packing-lean-segments.md), and words take no marks.

**The problem.** At 400 million listings, 13 groups took 770 bytes for a listing, and 256 cores have room for 600. The plan had been that rows would go cold. On a real cluster 99% of their pages were
hot, since searches that a tag drives read them at random. With too little memory the build was slower than the last release.

## What a lean segment lacks

| | Full | Lean |
| --- | --- | --- |
| Exact values beside postings | All covering lists | None. Codes still decide nearly every test. |
| Codes and planes of marks | From 256 postings | From 1,024 |
| Features | Every word | Not those in under one of 2^20 rows, in a segment of 8 million or more |
| Maps | Words in one of 64 seqs, keywords in one of 32 | One of 16, and one of 8 |
| Bounds and extremes of tags | From 1,024 postings | From 4,096 |

No reader changed, since a list already said what it has. Features that are dropped cannot be made again, so those postings are probed until their listings are edited.

## What it saves and costs

Each pair ran side by side, once, on an overloaded machine. The gateway's time, which should not differ, was 5 to 10% higher in the second of each.

| `search_cost --listings 2000000` | Bytes a listing | A search, µs | Rows that it reads | An edit's merges, µs |
| --- | --- | --- | --- | --- |
| 4 groups; no exact values, in any segment | 756 → 595 | 165 → 191 | 47 → 188 | 6.4 → 5.2 |
| 13 groups; `--tight`, with about half of the rows merged | 995 → 871 | 200 → 220 | 52 → 292 | 14.2 → 12.5 |

[At 400 million listings](../scale/covering-lists-at-400-million.md#the-second-run), lean segments took 13 groups from some 690 bytes, a third of the way through the load, to 544.

In the table's second row, values gave 83 of the 124 bytes, maps 17, codes and marks 13, bounds 3, and their checksums 8. Its segments were too small for any features to go.

Halfway through a load of 400 million on 255 cores, `33c1958c`'s merges had turned lean at a store of 8 GB, by the rule for disks. Going by the sizes of the files, **full segments took about 730 bytes for a listing and lean ones about 545.**
Neither had any garbage, which adds up to a tenth. **What lean segments cost a search at that size was not measured.**

## When

| Option | Verdict |
| --- | --- |
| Always | Searches lose more than merges gain. |
| By the size of the segment or the table | It is predictable, but a large table on a large machine would pay for nothing. |
| While the disk is congested | A fifth fewer bytes are written, but for the same loss. Not built. |
| **By how full the machine is** | **Chosen.** Merges of over 128 MB are lean once heaps and mapped files take 70% of memory, or the disk has less than twice the store free. Above 80%, full segments are rewritten for that alone. |

Edits renew a table within the hour, so a machine settles at about 70% with as many full segments as fit. Flushes are always full, as their segments are few and soon merged.

## Pins

To rewrite a segment that a pin keeps frees no disk. By arithmetic, five minutes of the peak rewrite a quarter of a large table, which is 160 bytes a listing, to get rid of 17. So once a pin is a minute old,
the dead rows of its segments count for 0.7. That has a test, and was not measured at size.

## Not built

| | Would save | Why not |
| --- | --: | --- |
| No rows where a version has only tags | 45 B | Any tag may drive. |
| A checksum for 128 bytes | 18 B | Every row that is read would take two cache lines. |
| Codes by the bit | 14 B | Scans compare whole bytes. |
| No planes for the marks of words, which features repeat | 12 B | The pass prefers the planes. |
| Garbage of 7%, and not 10% | 19 B | A fifth more merging, by the model, and merges are what evicts. |
