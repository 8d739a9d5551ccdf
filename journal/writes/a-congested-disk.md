# A congested disk limits a load, and delays the edits after it

> **In short.** At 10 million listings the disk, and not the CPU, limits loading, and it is why the edits' p99 is far over its limit just after a load. While the logs' syncs queue,
> merges now give way and logs are compressed, which takes the logs from 5,600 to 3,200 bytes a listing. **Neither has been timed at 10 million.** Memory limits a load less than it did.
> The aim of 380,000 listings a second is out of this disk's reach.
>
> **Since then.** Both have been timed, and [the nodes of a disk take turns at it](taking-turns-at-the-disk.md).

**The problem.** Twelve nodes loaded 96,000 listings a second, and for half a minute afterwards the edits' p99 was 300 to 850 ms.

**How it was found.** Nodes can now log each phase of each epoch (`RUST_LOG=info,epochs=trace`). That was read beside the kernel's counts for the disk, on 32 quiet cores with 10 million listings. Each figure is of one run.

The virtual disk took 1,100 to 1,250 MB a second for half a minute, then about 400 for twenty seconds, and so on. Its mean was under 800. A load wrote about 7.5 KB for each listing, of which the three logs of
each replica were 5.6, and left 4 to 17 cores idle. Afterwards the merges kept the disk's queue full. An edit waits for three syncs in a row: its slice's, the coordinator's and a group's.

| Twelve nodes, ms at p50, p90 and p99 | A group's log | Sealing | Applying: a partition; a group | A batch, until it is answered |
| --- | --- | --- | --- | --- |
| 60,000 edits a second, once the merges had ended | 3, 7, 12 | 1, 4, 8 | 9, 13, 19; 3, 4, 6 | 35, 45, 58 |
| 24,000 edits and 10,000 searches a second, just after the load | 13, 140, 255 | 15, 153, 281 | 12, 50, 107; 2, 12, 26 | 178, 586, 1,024 |
| The same, with spare files, and one step of a segment at a time in each node | 10, 79, 175 | 11, 102, 182 | 13, 41, 87; 3, 10, 21 | 121, 374, 567 |

Flushes wait in the same queue. Where two replicas' fell far behind at once, applying stood for up to 3 s.

## Options

| Option | Outcome |
| --- | --- |
| [Write logs over their trimmed files](spare-log-files.patch), so that nothing is allocated or discarded | Discards in a load fell from 500 MB a second to 20, and it took as long: 105,000 a second against 107,000. It also left deleted documents in a file's tail, which the simulator found. Not kept. |
| One step of a segment at a time in each node | The third row above. Twelve nodes still have 24 MB in the queue, and a node alone would write too slowly. Not kept. |
| **A merge rests for ten times as long as its step took to sync, while the logs' syncs queue** | Built. By reckoning, 24 merges on 400 MB a second then keep the queue under 20 ms. Only its rule has a test. |
| **Compress the logs meanwhile** | Built. Three nodes on a congested disk wrote 3,152 bytes for each of 300,000 listings before any flush, and came back whole from a kill of all three. |
| Compress them always | About 26 µs for each listing, which the main job cannot spare. |
| Have a partition's log refer to its staged slices | It would save 1.6 KB, or 0.6 of what is compressed. But replay, lending, mending and salvage all read whole records. Not built. |

| Zstandard, on pieces of 256 KB | Level 1 | Its fast mode |
| --- | --- | --- |
| A partition's log | 2.62 times smaller, at 198 MB a second | 2.11, at 245 |
| A group's | 1.41, at 230 | 1.32, at 294 |

With that, a listing is about 5 KB in all, so this disk should allow some 155,000 a second. 380,000 would allow 2.1 KB, which is less than three replicas' segments take.

## Memory

A node of 8G let in 70,000 listings a second for all of its partitions, which capped three nodes. That rate must be safe for any documents, and listings take far less than it allows for.

| Option | Outcome |
| --- | --- |
| A larger share | Documents whose words all differ take over three times what is counted, and would pass the budget. Not built. |
| **Shed feeds and slices a second after their epoch, if they take over an eighth of the share** | Built. By reckoning they were a third of what a load holds. A replica that lags reads its peers' logs. |
| **Four times the rate while the node measures under five eighths of its budget** | Built. Only a node that holds groups too can tell by its own memory. |

Together, three nodes of 8G loaded 10 million at 88,000 a second, and 220,000 for the first five seconds, with at most 5.5 GB each. That run had the spare files. They sat near the mark of 5 GB, so memory still limited them for part of it.

## Heavy batches

On separate machines, 15 partitions loaded 190,000 listings a second in bulks of 2,000, and 395,000 in bulks of 250. The coordinator let heavy batches have 1,200 million units under way, some 28,000 listings, whatever the cluster's size.
That bound now grows with the partitions, as far as they have lately got through it in 500 ms. **It has only a unit test.** With four partitions nothing changes.

## Wrong guesses

- **That discarding removed logs was what made syncs slow.** Without it they were as slow.
- **That the tail came from applying at a low priority.** A partition's applying is slower beside merges, but by a fifth of what the syncs add.
- **That a feed's bytes were cheap.** [Striped feeds](striped-feeds.md) bought CPU with 300 more bytes of logs for each listing, before this was known.
