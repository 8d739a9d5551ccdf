# The cost of an edit

> **In short.** Applying an edit went from 69 µs to 33, mostly by keeping short terms as integers and touching less memory. The present search then made
> it about a fifth dearer. [The guards](#making-the-guards-cheap) that came later now cost much less than they did.

At the peak, every zone applies 60,000 edits a second, on the cores that also answer searches. In a profile of the
first version's cluster an edit cost each zone 50 to 90 µs, two thirds of it in the partition.

`bench/costs/src/bin/edit_cost.rs` measures this alone: four partitions and four groups, the referee's listings
and edits, flushes and merges, but no network and no log. Times are CPU time on a 32-core VM that other work kept
overloaded, so they drift by a tenth or more. Compare only figures that were taken side by side.

## Steps

500,000 listings, 900,000 edits, 480 to an epoch. An edit adds about 47 terms, and removes as many.

| µs | Edit | partitions | groups | the rest | Load |
| --- | --- | --- | --- | --- | --- |
| The first version | 68.8 | 42.1 | 14.9 | 11.8 | 45.0 |
| 1, beside the first version | 60.8 | 34.7 | 14.0 | 12.0 | 36.4 |
| 2 | 44.4 | 20.3 | 12.7 | 11.3 | 30.1 |
| 3, beside 2 | 38.9 | 19.2 | 10.1 | 9.5 | 29.0 |
| 4 | 38.1 | 19.3 | 9.3 | 9.4 | 26.3 |

1. **Short terms are integers.** A term of up to 11 bytes is a `Head`. The change writer no longer interns: it
   appends heads and sorts them once. A memtable's entry shrank from 48 bytes to 32, and an undo from 16 to 8. A new
   memtable reserves what the last one used, so it seldom grows while readers wait.
2. **Less memory touched, and less read twice.** The row, frequency and change of count went into the spare bits of
   the integer that is sorted. A field whose text is the same in both versions is analysed once, and its terms
   change no count. Slices are decoded in place. Old versions are looked up in batches.
3. **The allocator keeps freed memory** for 30 s instead of 1 s (for the table, for ever). Otherwise each new
   memtable faults its pages in again. The price is that a node's resident size stays at its recent peak.
4. A memtable inserts in three loops (terms, postings, counts), each prefetching ahead of itself.

Two more changes show only on larger tables. A segment inherits its symbol table unless a new one saves 4%, so that
merges copy compressed sources; that was not timed apart from other changes, but compression fell from 5.1% of the
profile to 3.9%. And a batch of ids is looked up part by part from the newest, each id dropping out where it is
found. With that and a cheaper comparison of arrays in a patch, partitions went from 21.9 to 18.8 µs.

With 2 million listings, 1.5 million edits and 1,500 to an epoch, **an edit now costs 33 µs** (18.8 + 6.9 + 7.5)
and 367 bytes of feeds, and **loading a listing 26 µs** and 266 bytes. Merges grow with the table and the run: before
the last change, 2.5 million listings and 4 million edits took 9.9 µs outside partitions and groups. Edits of the
price alone went from 42 µs to 29 (steps 1 to 4). They are not much cheaper than the mix, since a new version
still needs a posting for each of its terms.

## Wrong guesses

- *Interning is the cost, so sorting instead will remove it.* Step 1 kept 24 bytes beside each mention, and 60% of
  the time of writing the terms went to that one load. An epoch's buffers are cold, and what they cost is their
  size. Step 2 gained most of what step 1 was meant to.
- *Wrongly guessed branches dominate encoding and decoding.* Varints and shapes with no branches changed nothing
  that could be told from noise (37.7 against 38.1 µs), and were taken out again.

## What is left

[Writing less](../storage/writing-less.md) goes on from here.

The aim was 20 µs, and the profile is now flat: no function has more than 7%. The largest are the memtable's three
cache misses for each term, reading JSON, sorting mentions, compressing sources, and decoding changes.

Two designs would remove more, and were only reasoned about. Feeds with their terms unsorted would save the sort,
about 2 µs, but take some 700 bytes an edit, and every replica logs them. Letting one replica of a partition analyse
for all three would save most of two thirds of the partitions' share, but replicas would no longer be independent
functions of the sealed order.

## Against `2cfd397`, with the new search

An edit may take 1.25 times the CPU of `2cfd397`, and one run had shown 2.49. **With the default of 4 partitions it now takes 1.14 to 1.22 times,
and with 8 it takes 1.23 to 1.34,** which is a miss. Parity was not reached.

Two clusters of 12 nodes ran at the same time, each with 2 million listings on a file system in memory, once no term was left to reissue. Each got
`referee run --rate 0 --edit-rate 28800 --warmup 5`, twice in a row for 40 s. Both builds had whole-program optimization. The figures are of the whole processes, flushes
and merges included, in µs for each edit and replica. The machine was overloaded with other work, most of all in the second run, whose edits were late in both clusters.
10 million listings and real syncs were not run.

| Partitions | This build | `2cfd397`, with 4 | Ratio |
| --: | --- | --- | --- |
| 4 | 50.6, 46.6 | 44.3, 38.3 | 1.14, 1.22 |
| 8 | 52.2, 58.9 | 42.6, 43.9 | 1.23, 1.34 |

Without whole-program optimization, which `--release` no longer has, two runs with 4 partitions and a million listings gave 1.25 and 1.36 against the optimized `2cfd397`.
We had compared the two that way until late, so the figures below overstate the gap too.

**Where it went.** At 14,400 edits a second with 8 partitions, an edit took 85 µs against 57. About two fifths of the difference were messages, a third was
flushes, merges and scrubs, and the rest was spread over applying.

**Why partitions cost.** An epoch has some 420 calls with 4 partitions, and nearly twice as many with 8, however few its edits. Each gateway stages a slice on each
replica of each partition, and each replica has its own syncs, feeds, digests and reports. In a profile of one node with 8 partitions and epochs of about 20 ms, applying was only 31% of the CPU outside
flushes and merges. The work for an edit itself does not depend on the partitions.

| Change | Effect |
| --- | --- |
| A list's writer reads each row once, and works a column at a time. Extremes are found without branches. | Flushes and merges of groups take about a quarter less. |
| A memtable's signatures have no gaps, and a flush prefetches them. | Part of that quarter. |
| Logs are scrubbed at 1 MiB a second, not 16. | The scrub had been over 1 µs an edit. |
| Busy epochs are 50 ms apart, not 40, and up to 60 where nodes stage many slices each. | A fifth or a third fewer epochs. **An edit waits longer,** by up to twice the difference. |
| Deletes are settled a run at a time, and a replica's chores are polled only when woken. | About 0.3 µs each by the profile; not timed apart. |

**A wrong guess:** that to prefetch a block's 128 rows at once would hide their misses. The processor seems to drop most. Twenty ahead took 40% off that read.

**Not built:** one staging log, one call and one report for all of a node's partitions. That would make their number nearly free, and is the next step.

## Making the guards cheap

In `b2e1ba4` an edit took 243 µs on three replicas at saturation, and the budget was 97. **By their sum, the changes below save under a tenth, so that budget is missed.**
The profile of three nodes stays flat: no function has 4%, and the threads that apply partitions have 21% in all.

| Guard | Why it was dear | What it does now | Gain |
| --- | --- | --- | --- |
| The glance at a slice | It looked every id up a second time, cold, in a snapshot for each request. | Each part already has bounds on its column of costs. Ids are looked up only if the highest cost, times a request's items, could be costly. The findings are the same. | From 0.8 to 3.5% of the samples to 0.03%, without decoding the slice. An index with documents of over some 15 KB keeps the old cost. |
| The scrub | Every store was read at 16 MiB a second, so one of 1 GB every minute. | The first 128 MiB keep that pace, and the rest get 1 MiB a second, or what ends the pass in an hour. | By arithmetic, a thirteenth of the reads at 1 GB. Damage that nothing reads is found there in 15 minutes, not 1. Stores under 128 MB or over 56 GB are as before. |
| Parity | A flush prefetched each term's entry, but not its two bytes of parity, which are in other arrays. | It prefetches all three. | 0.4 µs |

The other gains are samples of the functions concerned, for each write and replica, in two builds of `edit_cost 300000 900000 --cluster-version 7` that ran side by side, once.
The generator, which is the same in both, differed by 10%. In all, an edit went from 38.5 to 37.0 µs, with other changes of the same day.

| Change | Gain |
| --- | --- |
| A flush steps over the gaps of a sparse column, and a read of a document skips the tombstones' column. | 0.4 µs |
| JSON is scanned 16 bytes at a time, arrays are skipped by counting quotes, and keys are sorted only if two hashes meet. | 0.25 µs |
| An old version's columns are read in one go, and a new version is kept only if the epoch writes it again. | 0.1 µs, which is within the noise |
| A new segment takes over deletes with one walk of each run's list, where it made one for each delete. | That walk took 0.65 µs. |

**A wrong guess:** that both versions of a repriced listing are analysed in full. The old one's unchanged strings and arrays were already passed over by comparing bytes.
The new one must be analysed, since it gets a new posting for each term. To go much lower, an edit would have to leave its unchanged postings in place, which is another design.

**Only reasoned about:** compressing sources by hash lookups in place of the trie. That might save 1% of an edit, and would store more.
