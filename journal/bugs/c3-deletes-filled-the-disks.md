# C3: deletes filled every disk

**How it showed.** Deletes of ids that did not exist (`testing/reproducers/storage/deletes_fill_disks_for_good.py`), or the one `_delete_by_query` that the 429
recommends (`testing/reproducers/storage/delete_by_query_fills_disks.py`), took the last byte of all three disks. Then searches failed, and so did deleting the index.

**The cause.** A request that only deletes was let through without any limit, though it is staged, logged and kept as a tombstone before it frees anything.

**The fix.** A node also reports when it is down to a *last reserve*: half of its slack, its memtables, and the merges under way. While a majority of some
set is, deletes get the 429 too. Deleting an index and closing pins are never refused. Nine clients at once still filled one disk before that news had spread, so a partition also counts what it stages against the room that was last measured, until it has applied it. Merges now claim their room from one count for the whole node
(`platform/disk_claims.rs`), where each used to see all that was free, and they leave room for the flushes.

**The test.** `deletes_without_end_leave_room_to_search_back_up_and_delete_the_index`.

**What it cost.** Deletes can be refused, and a merge on a tight disk waits more often. Near its reserve a node looks at its disk every 50 ms, and not 200. The bytes of a space report are
as they were: every other number that meant "short" now says more, which an older build need not know, and which counts only from a newer one.

## Attacked

Nothing was found. In the simulation, nodes with only groups were filled to their reserve, and then every document was deleted, by 16 and by 128 requests at once. No disk failed, and the index could be deleted.
By reading, a space report means the same to both builds, but for the moment after an upgrade in which an old "short" may pass for "exhausted", which only refuses deletes.
The story of floods has its case of deletes with no pause again, in which only a 429 is allowed.
