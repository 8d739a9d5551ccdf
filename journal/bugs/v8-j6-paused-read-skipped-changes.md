# J6: A paused read of the feed skipped changes

**How it showed.** Found by an independent test of the feed. A gateway that was paused at a pinned epoch gave a short page, and a cursor beyond the rest.

**The cause.** No pin keeps a volume, and a partition takes a dropped table for an empty one.

**The fix.** After a page is read, a fresh catalog must still have its position, or the read is made again. That covers the live reindex, the continuous backup and volumes that go for a tight disk. A check in the partition could not tell a volume in which it never had a row.

**The test** is `a_read_that_is_held_up_while_its_changes_expire_leaves_none_out`.

**What it cost.** One round to the coordinator for each page.
