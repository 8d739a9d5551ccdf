# A restored epoch missed a change that was undone

An independent test of the operator's tools added an alias or an index, and removed it within the second. A restore of an epoch in between got a 200, and lacked it.

## The cause

A segment whose ends had the same definitions was taken to have them throughout.

## The fix

From cluster version 9, [each epoch has its own definitions](../operations/history-for-backups.md). Before that, the gateway looks in its catalog, which remembers aliases and indexes for six seconds. Such epochs are then neither listed nor restored.
Segments that `bb576157` has written cannot be mended, since they do not tell of such a change.

The test is `a_change_that_is_undone_at_once_is_restored_or_before_version_9_refused`. The fix costs nothing.
