# One damaged file spoiled every later epoch of a backup

**Who found it.** An independent test of backups.

**How it showed.** After a flipped bit in a stream's definitions, no later epoch could be restored, past any number of snapshots. The same bit in the followers' definitions stopped a follower for good (F15).

**The cause.** Every segment named that one file for as long as the definitions stayed the same, and the backup looked only whether it existed.

**The fix.** Both files are written again whenever a snapshot begins or ends, and when another gateway takes the backup over. They are named by their hashes, so that also mends the epochs in between.

**The test.** `damaged_definitions_spoil_every_later_epoch.py` and `damaged_definitions_stop_a_follower_past_every_snapshot.py`.

**What it cost.** Up to four more uploads for each snapshot.
