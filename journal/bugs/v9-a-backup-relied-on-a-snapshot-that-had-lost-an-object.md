# A backup relied on a snapshot that had lost an object

**How it showed.** An independent reading of backups removed one object of a snapshot, which was then listed as `FAILED`.
The retention still deleted the whole snapshot before it, and with that the only way to restore some epochs: `testing/reproducers/backups/retention_keeps_a_hollow_snapshot_for_a_whole_one.py`.
And a continuous backup that had no other covered nothing for up to an hour, with no error and no lag: `testing/reproducers/backups/backup_rests_on_a_hollow_snapshot.py`.

**The cause.** [Listings and restores had learnt](v8-a-sweep-hollows-what-a-rollback-brings-back.md) to look for objects, but the retention and the backup's check of its base believed the manifest.

**The fix.** The retention passes over such snapshots when it chooses the oldest to keep. The backup watches its base, and if that has lost an object, it raises the alarm and takes another.
The look was not added to the check of every five seconds, since the log waits for that, and a large snapshot takes hundreds of calls.

**The cost.** Each cleanup lists the objects of the backup's snapshots. The watch looks every 30 s, and for at most a hundredth of the time.

**The tests** are `the_retention_keeps_a_whole_snapshot_though_a_later_one_has_lost_its_objects` and `a_backup_whose_snapshot_has_lost_its_objects_goes_on_from_a_new_one`. Both failed before.
