# S23: A restore lost its snapshot

An independent test of backups restored an epoch slowly, under a short retention. The cleanup deleted what it was reading. An independent record of requests later showed the same when a client deleted a snapshot of its own, which the restore had never named.

## The cause

The retention went by times alone, and a restore went on from the newest snapshot, whoever had taken it.

## The fix

The retention waits while its cluster restores from the repository. A restore prefers the backup's own snapshots.

The tests are `the_retention_spares_what_a_slow_restore_is_reading` and `the_restore_of_an_epoch_outlasts_the_deletion_of_a_clients_snapshot`. A client's snapshot no longer shortens a replay, unless the restore names it.
