# Two live reindexes shared a destination

**How it showed.** Found by reading, and repeated on three nodes, before any release had it. The same `_reindex/_switch` was sent twice at once, into an index that existed. Both tasks ran. After one had switched, the other went on
writing the source's versions into the live index, where they replace whatever clients have written. It then failed, and said that the destination could be deleted.

**The cause.** Only a task's first read saw to it that the destination was empty, and nothing kept it so.

**The fix.** A job's record names both indexes, and the coordinator lets no second job follow with either. Once it has that right, the job looks again whether the destination is empty, since another may have begun and ended in between.
A failure before then gives no advice to delete.

**The test.** `of_two_reindexes_into_one_index_the_second_is_refused`, which fails without the fix.
