# A hole at the newest snapshot restored an older stream

**How it showed.** A review of the fixes of backups found it by reading. A backup was stopped and begun again, and the segment with its only snapshot's epoch was lost. A restore of the last epoch gave the end of the earlier backup, with a 200.

**The cause.** A stream of which nothing was covered was not looked at.

**The fix.** The restore looks for a snapshot of the backup that is later than all that is covered. If a log goes beyond that, it fails and names the snapshot. Otherwise that snapshot is the last that was saved, and is restored.

**The test.** `a_hole_at_the_only_snapshot_of_the_newest_stream_brings_back_no_older_stream` failed before.

**The cost.** None. A stream that has no snapshot at all is still passed over, since it may never have had one.
