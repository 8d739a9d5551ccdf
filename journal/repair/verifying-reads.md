# Verifying every read

> **In short.** Every 64 bytes of a segment carry a checksum, which every read verifies. It costs about 6% of a search and 7% of the disk.
>
> **Since then.** A damaged log [seldom costs a copy](mending.md#copying). The costs here are those of the first search.

## The problem

Segments are mapped, and were checked only when they were opened or merged. A review flipped one bit in a running node's
`.terms` file, and a search through that node lost all its hits, with a fresh 200. A bit in a `.rows` file changed a
document, which then went into a backup that checked as whole.

Checking a page the first time that it is read would not help. The kernel may drop a mapped page at any moment and read it
again, and the process is not told. So what was verified a second ago proves nothing.

Searches are what limits a cluster, and most of their reads are of a few bytes at random: one row's price, one bit of a map.
So the unit that is verified had to be small.

## The options

All figures are for the main job: `search_cost DIR 4000000 4 N`, on one thread. Instructions were counted by
`valgrind --tool=cachegrind`, as the difference between N = 3001 and N = 1, which is 9,000 searches that begin with cold caches.
The time is the best of three means for N = 10000, on a machine so busy that the same build varied by up to 38%.

| | Instructions a search | CPU, µs | Disk |
| --- | --- | --- | --- |
| Nothing is verified (`2cfd397`) | 1.69 million | 204 | 1,044 MB |
| **A CRC-32C in each 64 bytes** (`9ab3610`) | 2.12 million, +25% | 217, +6% | 1,117 MB, +7% |
| The same with XXH3 | 2.39 million, +41% | 259, +27% | the same |
| A CRC-32C for each 4 KiB | not counted | 1,323, six times | about +0.1% |

The last two rows are the second with its check swapped for one of that cost. They were not built as formats, and are in no commit.
Two more options were thought through and not built:

- **Read segments into the process's own memory, and verify them on the way in.** Searches would cost what they did. But 400 million
  listings take 800 GB, which the page cache holds if it can and reads from disk if it cannot. We would have to write a buffer pool to do
  the same, and partitions, which need not fit in memory, would verify at each miss anyway.
- **Watch the files for changes,** by their times or with `inotify`. That is free, and passes any test that flips bits with `write`. It
  notices nothing that a real disk does.

A table of checksums apart from the data was the first design. It costs a second cache miss for each random read, and a writer would
have to hold a sixteenth of the file in memory. With the checksum inside the cache line that it covers, a read loads nothing that it did
not load before, and the check is eight instructions that the processor runs while it waits for other lines. That is probably why a quarter more
instructions cost less time than that, though the timed runs also had warmer caches. Positions count only contents, so [`lines.rs`](../../crates/segment/src/lines.rs) is the only
module that knows of this, and a new section of a file is verified without doing anything.

Half of the added instructions were in filling the cache of columns beside lists, which reads one field from each of many rows. A warm
node does less of that. **The cost at 400 million listings was not measured.**

Writes pay mostly in flushes and merges, which read each posting's row for the bounds of its block. `edit_cost 1000000 1000000` went from 321.4 to
352.5 billion instructions, the making of its documents included. About 12 of the 31 are the scrub's, which goes by the clock, and had over ten minutes
under valgrind. Without it, that is 9,000 more for a write, or 6%. An edit's CPU time went from 21.2 to 23.0 µs, and in a second pair of runs from 21.7 to 23.8.

## No moment between the check and the use

Verifying bytes in place and then decoding them leaves a moment in which they can change. So a range is copied first, and the copy is
checked and used. A single number is loaded first, and its line is checked after. The compiler believes that a mapped file never changes,
and would be right to skip the copy, so `black_box` keeps it.

## What a read does when the check fails

The store has dozens of small reading functions, in the inner loops of searches and merges. Three ways were weighed:

- **Return a `Result` from each.** Every loop in `search` would gain a branch and a `?`, for an error that none of them can handle.
- **Set a flag and carry on,** and throw the answer away at the end. But code that runs on garbage can index out of bounds, loop for
  ever, or put the garbage in a cache that another search reads before the flag is looked at.
- **Unwind to the caller of the whole read,** as rust-analyzer cancels a query. This was chosen. Nothing runs on a bad value, so no cache
  can hold one, and `crates/search` did not change at all. A caller who forgets `Store::read` still gives no wrong answer: the call fails like
  any that panics, and the simulation fails the run.

The replica then refuses like one that is behind, so gateways, journeys and groups already knew how to go elsewhere. Merges use the same
reads, and no longer check their sources first: that check left the whole length of a merge for damage to slip in under a new checksum.

## What nobody reads

Damage that is never read would stay until a second replica had some too. So each store hashes its files over and over, at 16 MiB a second.
Records of logs were always verified when read, but most are read only at a start, which may be the start of every node at once. Now they are
scrubbed too, as are the coordinator's image and the node's identity.

For staged slices, the coordinator's files and the identity, the cure is to write them again from memory. Treating the coordinator as
damaged would have been less code, but a member then needs *both* peers to come back. With one zone down, a bit in a file that nobody was
reading would have stopped the cluster. A replica's log has no copy in memory, so a bit there costs a copy of the whole replica.

## How it is tested

The simulation had a fault for rotting files, but its maps kept the old bytes, so no running process ever saw one. Now `RotInUse` flips bits
under the process, and the node counts as well again only when every one is gone. 400 seeds passed, in which reads met damage 72 times.
With the check taken out (`planted/reads-unverified.patch`), seed 8 gave a total of 219 where 226 was right.

On real processes, at `b5da30c`, with data in memory-backed files:

    for seed in 2 3; do testing/faults/run --rows rot,rot-leader --nodes 6 --listings 200000 --rate 500 --seed $seed; done

| Row, seed | Bits | Times damage was found | Longest until whole | Searches compared with the oracle | Wrong, or failed |
| --- | --- | --- | --- | --- | --- |
| `rot`, 2 | 250 | 103 | 31 s | 43,682 | none |
| `rot-leader`, 2 | 250 | 97 | 22 s | 40,821 | none |
| `rot`, 3 | 250 | 98 | 28 s | 43,378 | none |
| `rot-leader`, 3 | 250 | 96 | 26 s | 41,946 | none |

Seed 1 had passed too, before replicas copied beside their old store. The bits come in bursts of 25, each to a node that is whole, since a
replica that has found one bit answers nothing and the other 999 would test nothing. Each row ends by killing another zone, whose own
gateways then fail, as they may.

The review's script looks for a word in a `.terms` file, and at first did not find it, because a checksum had landed in its middle. That
showed that short pages of the dictionary often lay across two lines for no reason. They now begin a new line where that saves one.

## What is left

- A file that is cut short under a running node, or a sector that cannot be read at all, ends the process with SIGBUS. It checks all its files when it starts again.
- Memory is trusted: memtables and caches have no checksums.
- One bad line costs a copy of the whole replica, since replicas cut their rows into different segments.
