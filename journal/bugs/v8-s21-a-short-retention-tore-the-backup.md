# S21: A short retention tore the backup

An independent test of backups gave a side index a `changes_retention` of 5 s. After an outage of the store of 20 s, the backup of every index had a gap.

## The cause

A log had its index's retention, even if a backup had yet to save its changes.

## The fix

From cluster version 9, the coordinator notes how far each backup has come. Later changes are kept for at least ten minutes, unless a disk needs their room.

The test is `a_short_retention_of_a_feed_tears_no_gap_and_holds_again_once_the_changes_are_saved`. In an outage, such a log takes as much disk as any other.
