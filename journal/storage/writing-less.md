# Writing less, and more evenly

> **In short.** Larger memtables, lazier merges and jobs that rest took a fifth off an edit's CPU and a quarter off the bytes written.
>
> **Since then.** Large tables [have a cap on merges](fitting-in-memory.md#merges), and [are rewritten sooner](fewer-bytes.md#what-was-changed).

**The problem.** At 40,800 edits a second the write path took 27% of the nodes' CPU: 55 µs for each edit and replica, of which
17 were flushes and merges. The disk wrote 250 to 310 MB/s, and the searches' median swung in waves of about 5 s. The aim was
half the cost. **It fell by a fifth.** Nearly all of that is in what runs around applying; applying itself is hardly cheaper.

Other work kept the machine overloaded throughout. So the figures are CPU time and bytes, from builds that ran side by side.

## The outcome

Three nodes, 700,000 listings, 12,000 edits and 200 searches a second for 70 s, one pair of runs each. That is about a node's
share of the main job's edits, on a smaller table. The figures are of the whole processes, for each write and replica. The newer
build also has changes to scheduling and searching that were made meanwhile.

| Workload | CPU before, µs | after | Bytes written before | after |
| --- | --: | --: | --: | --: |
| `peak` | 57 | 45 | 2,450 | 1,793 |
| `repricing` | 46 | 36 | 1,259 | 814 |
| `relisting` | 59 | 46 | 3,057 | 2,395 |
| Loading | 25 to 29 | 22 to 27 | 1,810 | 1,670 |

Neither of the other workloads has a cliff in cost. A new price still costs four fifths of the mix.

## Merging less

A group's row takes about 300 bytes of a memtable, so by arithmetic 100 MB filled every 5 to 8 s, not every 20. That is the period
of the waves. And partitions were held to five segments, though no search looks a word up in them. A throwaway model (10 million
rows, the benchmark's edits at 40,800 a second, merges that take no time):

| | Flushed every | Most segments | Most dead | Rows written for each edit | Size over the living |
| --- | --: | --: | --: | --: | --: |
| Groups before | 7 s | 5 | 27% | 4.4 | 1.23 |
| **Groups now**, with 250 MB | 20 s | 5 | 27% | 3.1 | 1.23 |
| Partitions before | 16 s | 5 | 27% | 3.4 | 1.23 |
| | 19 s | 16 | 27% | 2.0 | 1.33 |
| **Partitions now** | 19 s | 16 | 24% | 2.1 | 1.29 |
| | 19 s | 16 | 22% | 2.4 | 1.23 |
| | 20 s | 32 | 32% | 1.6 | 1.44 |

On the real stores (`churn ... 10000000 400`, at 60,000 edits a second, from 100 s on), for one node of four. The figures before
are those of [version pileup](version-pileup.md), and were not taken again.

| | Written for each edit: group, partition | Mean bytes a listing | Parts of a group |
| --- | --- | --- | --- |
| Before | 172, 136 | 74, 61 | 9.4 |
| Now | 124, 85 | 79, 66 | 9.4 |

**The price** is about 40 bytes of disk for each listing and replica, some 12 more for the groups' longer logs, and larger memtables.
That would make about 655 of the 601 that were measured in thirty minutes, where 700 are allowed. It was not measured again.

The first policy let small partitions have 16 segments too. The simulator's bound on a store's files caught that, rightly: laziness
saves nothing there. A table now has more than five only if they average 8 MB.

## Out of the tail

- **Freeing files.** A sustained run had one bad minute, in which a pin was released. The suspect was the discarding of its files, and
  a small test bore that out. While 1.6 GB of files were freed at once, a log's sync took up to 128 and 139 ms. While they were cut
  down 2 MiB at a time it took up to 17 and 16 ms, and with nothing going on 20 and 13. So a thread now does that
  (`platform/real/reaper.rs`), for logs as well. What waits for it has no name, so `du` does not show it, though `df` does.
- **Jobs rest between buffers**, as long as they have worked in a group and three times as long in a partition, and less as they
  fall behind. This replaced a random delay before each flush, which only kept a memtable in the searches' way for longer. It was
  reasoned, and not timed apart.
- **The memtable's lock.** Most of inserting is waiting for memory, and that now happens before readers are locked out. A memtable
  that outgrew the one before used to copy tens of megabytes under the lock, which a profile showed. It now copies beside its
  readers. Neither was timed apart, and groups have since also learnt to [keep their steps away](../request-path/giving-way-to-searches.md).

## Applying

Short terms now stay integers through analysis, decoding, hashing and merging, and a table replaces a division for each posting.
In `edit_cost`, that took 21.5 and 22.2 µs to 21.1 and 20.9. Against the code before all of this, the final one gave 23.7 µs for
24.7 on a million listings, with no gain in loading: groups pay a little for their larger memtables.

**A wrong guess, for the [second time](../writes/cost-of-an-edit.md):** that wrongly guessed branches are what encoding and decoding cost. A format
that writes every mention alike needs no branch in either, and we expected it to save 3.7 µs. It saved 0.75 (20.3 and 20.2), for 411
bytes of feeds in place of 367. Its loop has some 130 instructions, and on a core that is shared, their number is what counts.
"Keep short terms as integers from analysis to merging, and look them up before locking readers out" has it, and the next commit
takes it out.

## Not built

| Option | Why not |
| --- | --- |
| One replica of a partition makes the feeds of all three zones | The one large step that is left: by the profile, about 10 of the 55 µs. But one node's bad memory would then spoil all three replicas of a group, with no digest to tell. A frozen node would hold up every zone, and all feeds would cross zones. |
| The gateway analyses whole documents | The same single point. It spares only the new version of two edits in five, and the terms would be staged and logged. |
| Feeds with their terms unsorted | About 4 µs less, by estimate, but twice the bytes in the groups' logs. The disk has no room for that. |
| Writing over old log files | A sync of 150 kB took 178 and 153 µs of CPU, against 239 and 284 when appending. That is under 1% of a node, and the spare files would take 25 to 40 bytes a listing. |
| Merging lists by copying blocks | At the peak nearly every block has a dead row, and its bounds depend on the rows that stay. |
| Preferring wider merges in groups | The model gave 4.2 segments for 4.5, and a tenth less written. `churn` showed no difference beyond its noise. |
