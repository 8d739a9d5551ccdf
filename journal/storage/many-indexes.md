# More small files than a process may map

> **In short.** Once a process nears its limit of mapped files, it reads small ones into memory instead. A cluster allows 1,500 indexes, the number that
> was seen to hold.

## The problem

A cluster allowed 10,000 indexes, but 1,500 small ones kept all three nodes of a cluster failing. Every index has up to five
segments of two files in each replica, every file was mapped, and Linux allows a process 65,530 maps by default. A flush that
cannot map its file ends the node's incarnation, and the next incarnation fails at the same flush.

## The options

| Option | Why, or why not |
| --- | --- |
| Refuse indexes beyond what the maps allow | That is about 500 on a node with 12 replicas, and it changes as replicas move. |
| Tell operators to raise `vm.max_map_count` | It needs root, and whoever forgets finds out by an outage. |
| Keep all of a flush's small segments in one file | The cure for the number of files too, but a new format. |
| Always read small files into memory | The scrub would verify the copy, and no longer see the disk rot, in every cluster. |
| **Read small files into memory once half of the maps are in use** | Chosen. An ordinary cluster never gets there. |

What counts as small starts at a page and doubles as the maps run out, so the rest go to the files that need them
(`platform/real/maps.rs`). The price is that such a file is outside `--memory`, cannot be evicted, and is checked against the
disk only at the next start.

## What it showed

Three nodes were written 16 documents in each of 1,500 indexes every 20 s, for 8 minutes, on a machine with a load of about 200.
They stayed under 34,000 maps, and none failed. But the writes grew slower, and in the last round they timed out.

By the code, each merge saves the whole checkpoint, which lists every segment of every index. So a flush of N indexes is followed by
work that grows with N squared, and segments pile up.

Small merges now share a commit, up to 256 of them (`store/maintain/merge.rs`). In the same run every write and search then
succeeded, and the last round was as quick as the first, with 1.4 GB of memory in each node. The machine's load was about 130 that time, so
the two runs are not strictly alike.

## Ten thousand

**10,000 indexes that are all written every 20 s were still too many for three nodes.** No node failed or passed 34,000 maps, but each took
4 to 6 GB, and after two minutes 23 of 40 bulks failed with a 503 or 504. We did not find out why. The likely cause is that every flush makes two
files for each index in each of 12 replicas, which one file for a flush's small segments would cure.

So a cluster now allows 1,500, the number that has been seen to hold. A limit that followed the nodes' memory would be kinder to a large cluster, but
every index has a table in every replica, so more nodes help little. It is a rule of the coordinator, and so [waits for version 6](../cluster-changes/rolling-upgrades.md).

**At first only the coordinator refused.** A bulk for 250 new indexes then made 250 proposals, took up to a second to fail, and took its writes to existing indexes with it. The gateway grew to 4 GB, and
one bulk in some rounds timed out. Now the gateway refuses just those items, by its catalog. The same 10,000 were then sent for 8 minutes, at a load of about 100. Every write to the first 1,500 and every search succeeded, every
other write got its 400, and the nodes had 2.5, 1.2 and 1.3 GB. The slowest round took 35 s.

A node with less than about 3G has not been tried with so many.
