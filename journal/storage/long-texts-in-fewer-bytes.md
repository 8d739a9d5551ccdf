# Long texts in fewer bytes

> **In short.** Positions are packed, descriptions get no features, and a small table is merged to one lean segment once its writes stop. WANDS went from 3.8 times OpenSearch's disk to twice.

**The problem.** A listing with a description took 1,750 bytes in 13 groups, against 690 without. One copy of Wayfair's WANDS catalogue took four times OpenSearch's disk. Nobody knew where those bytes went.

## The instruments

`footprint` opens a stopped node's stores, and adds their bytes up by purpose and field. `bench/storefront/disk.py` loads WANDS into both servers. The mapping of the first comparison was not kept, so this one was chosen before anything
was measured: a title, a description, a class and a category as both keywords and texts, seven more facets and three numbers. It gave 88.6 MB against 23.2, where the first had 107 against 26.

These are bytes for each of its 42,994 products, in 4 groups and 4 partitions.

| | Before | After |
| --- | --: | --: |
| Positions, and where they are | 373 | 173 |
| Features | 292 | 84 |
| Maps of common words | 209 | 48 |
| Exact values beside postings | 190 | 0 |
| Codes and marks | 152 | 98 |
| Records, arrays and keywords | 160 | 141 |
| Postings, skips, bounds and extremes | 131 | 115 |
| Vocabularies | 87 | 58 |
| Dictionaries, and the rest | 77 | 44 |
| Checksums | 111 | 51 |
| **The groups** | **1,783** | **812** |
| **The partitions** | **278** | **262** |
| OpenSearch, all of it | 539 | |

A second load of each gave 2,037 and 1,087 in all, so the ratio was 1.99 and 2.02. Vocabularies were compressed after that. The logs, which took over 70 MB more just after a load, are not counted, and nor is OpenSearch's.

## What was changed

| Change | Instead of | Why |
| --- | --- | --- |
| A segment cuts each row's tags to the bits that tell that row's words apart, and packs them by the bit, sorted by tag | Numbers of 3 or 4 bytes, as wide as the segment's longest text needs | A row is asked only for a word whose posting it has. It needs no change to feeds, and a merge converts old segments. |
| A line of 54 lengths finds a row's positions | A place in the record, of about 23 bits for each text | It takes 9 bits, and as many cache misses. Records are narrower for all other searches. |
| A flush gives no features to a field if most of its words are in texts of over 40 | Features for each text of up to 32 different words | A quarter of WANDS's descriptions are that short. Their features took more than twice all postings, and their searches still probed for the other three quarters. |
| A table of up to 128 MB is merged to one segment when it is at rest | Up to five | OpenSearch's figure is after a forced merge, and ours has no such request. |
| With up to 131,072 rows, that segment is lean | Full | Its records fit in the processor's cache. |

A merge at rest waits a second for each 2 MB, and needs a tenth of the table to have changed. So a table that gets a few writes now and then is not rewritten for each.

## What it costs a search

Two nodes, of the builds before and after, were loaded with WANDS and asked by turns of 40 requests, on four cores of a crowded machine. The searches are WANDS's 480 queries, and phrases of two to four words from its descriptions.
These are µs of each node's CPU, in three rounds. All totals, scores, sort values and facets agreed.

| | Before | After |
| --- | --- | --- |
| Any word of the title | 1,235, 1,300, 1,398 | 1,155, 1,195, 1,293 |
| The same, filtered and sorted | 993, 1,018, 875 | 981, 969, 905 |
| All words in the description | 622, 607, 577 | 557, 566, 552 |
| Any word in four fields | 4,498, 4,261, 4,392 | 4,222, 4,114, 4,201 |
| All words in those, with nine facets | 1,400, 1,323, 1,192 | 1,226, 1,212, 1,158 |
| The same with typos | 4,935, 4,370, 4,320 | 4,425, 4,395, 4,590 |
| A phrase | 2,472, 2,328, 2,448 | 2,555, 2,545, 2,623 |
| With a slop | 2,637, 2,682, 2,613 | 2,660, 2,761, 2,823 |

So one segment makes up for what is left out, but **phrases take 1 to 9% more.** That may be the maps or the packing. The changes were not timed apart, nor on a large table, where positions are packed but nothing is merged at rest.

## With 13 groups

400,000 of `natural.toml`'s listings take 1,508 bytes in 13 groups, each of which is one full segment. These are the largest items.

| | Bytes | |
| --- | --: | --- |
| Exact values | 269 | A lean run has none. |
| Records | 259 | Each group has a row for nearly every listing, and each row all facets. |
| Positions, and where they are | 170 | |
| Features | 167 | Of titles 137 |
| Codes and marks | 160 | Each facet adds a byte to some 20 postings. |
| Postings | 124 | Of descriptions 78 |
| Dictionaries and vocabularies | 125 | These shrink with size. |
| Checksums | 94 | |
| Maps | 85 | Of descriptions 68 |

So the description itself now takes about 300 bytes. More than that goes to its facets, which are copied into 13 rows and some 20 postings. Fewer groups are what would save most of that.

## Not built

| | Would save of WANDS | Why not |
| --- | --: | --- |
| A perfect hash for a row's words, or Elias and Fano's code for its occurrences | About 15 bytes each, reckoned | A flush would search for seeds, or a read lose its bisection. |
| Leaving short descriptions' companions out of the feeds too | Nothing on the disk | A partition must decide by the version alone. |
| Places of arrays by lines of lengths, as for positions | About 25, reckoned | A facet would take another cache miss for each row. |
| A codebook of 65,536 tokens | About 35, by [an earlier trial](compressing-sources.md#4096-tokens) | A fetch finds its codebook cold. |
| No codes or values for fields that have not been searched | 100 and more | The first searches would be slow, and the figure after a load would flatter. |
