# A deleted index was missing from covered epochs

**How it showed.** An independent test of backups found it. An index that was deleted while the store was away lacked all epochs of the outage. Likewise, a restored epoch had later scripts, templates and analyzers, or none if it was that of a snapshot without the global state.

**The cause.** A segment had only the indexes and the definitions of its end.

**The fix.** The coordinator keeps [a history of definitions and times](../operations/history-for-backups.md), and a segment saves what each epoch has replaced. Epochs for which that is not known are not listed.

**The test.** `each_epoch_of_an_outage_is_restored_with_its_own_indexes_and_definitions` and `epochs_whose_changes_went_with_a_deleted_index_are_neither_listed_nor_restored`.

**The cost.** It takes cluster version 9, and up to 8 MB of the coordinator's state.
