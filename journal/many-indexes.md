# More small files than a process may map

## The problem

A cluster allows 10,000 indexes, but 1,500 small ones kept all three nodes of a cluster failing. Every index has up to five
segments of two files in each replica, every file was mapped, and Linux allows a process 65,530 maps by default. A flush that
cannot map its file ends the node's life, and the next life fails at the same flush.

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

## What is not done

**10,000 indexes that are all written every 20 s are still too many for three nodes.** No node failed or passed 34,000 maps, but each took
4 to 6 GB, and after two minutes 23 of 40 bulks failed with a 503 or 504. We did not find out why. The likely cause is that every flush makes two
files for each index in each of 12 replicas, which one file for a flush's small segments would cure. Nothing refuses that many
indexes beforehand.
