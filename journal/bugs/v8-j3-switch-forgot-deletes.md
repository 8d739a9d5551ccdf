# J3: A switch forgot the versions of deletes

**How it showed.** Found by an independent test of tasks. After a switch, a write with an old external version brought a deleted document back.

**The cause.** The scan passed over tombstones, and the change log left out a delete that found no document.

**The fix.** Both now have them, so a continuous backup gets such deletes too. The feed still leaves them out. To wait until the tombstones have expired would add 11 minutes to every switch.

**The test** is `the_versions_of_deletes_from_before_and_during_the_task_outlast_the_switch`.

**What it cost.** It needs cluster version 9. A copied tombstone lasts 11 minutes from when it is copied.
