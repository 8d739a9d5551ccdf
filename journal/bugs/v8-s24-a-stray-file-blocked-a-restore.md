# S24: A stray file blocked a restore

An independent test of backups put a `.DS_Store` among the snapshots. The restore of the last epoch failed, and so did every sweep.

## The cause

Any file in that folder was taken for a manifest, and so for a damaged one.

## The fix

Only files with the names that Epochal gives are read. Others are left alone.

The test is `a_cleanup_deletes_nothing_after_a_failed_listing_nor_any_file_of_another`. The fix costs nothing.
