# A lost file had an older epoch restored

**How it showed.** An independent test of the operator's tools deleted the log's newest definitions. A restore of the last epoch succeeded, with 1 of 101 documents: `testing/reproducers/backups/lost_definitions_restore_an_older_epoch.py`.

**The cause.** [An earlier fix](v8-a-store-that-went-back-left-backups-without-their-objects.md) took the last segments for never saved if they lacked an object.

**The fix.** Such a segment is a hole like any other, so the restore fails and names the last epoch that it can give. To excuse only the very last segment was tried first, but that one too may have been listed.

**The tests** are `whichever_object_is_lost_the_listed_epochs_are_restored_and_no_older_one_passes_for_the_last` and `a_restore_of_the_last_epoch_fails_if_the_very_last_segment_has_lost_its_changes`.

**The cost.** If a cluster is lost just as its store is rolled back, the operator may have to give an epoch.
