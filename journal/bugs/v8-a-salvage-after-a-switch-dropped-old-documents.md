# A salvage after a switch dropped old documents

**How it showed.** An independent test of the operator's tools had a node down during a switch with `delete_source`, and then lost the two other disks. `salvage` vouched for all up to that node's epoch, and left out its documents:
`testing/reproducers/storage/salvage_after_a_switch_drops_old_documents.py`.

**The cause.** It saved only the indexes of the last catalog. The partitions had their documents under the source, which was deleted by then.

**The fix.** A partition that lacks some epochs also gives what it has of indexes that were deleted since, under new names, and its replay drops no index behind a lost record.
To put them into the destination would be handier, but no catalog remembers a switch that has ended.

**The test** is `a_partition_that_lacks_the_copies_of_a_switch_gives_the_documents_of_its_source`.

**The cost.** A salvage may hold indexes that were deleted on purpose. The operator must copy or delete each.

## The other way round

If the surviving member of the coordinator was the one that had missed the switch, the copy had no name, and was left out: `salvage_by_a_stale_member_drops_a_switched_index.py`.
It is now saved in the same way. The test is `an_index_that_no_log_names_is_saved_under_another_name`.

## Attacked

A test of this fix found that `salvage` now panicked if a write had had an idempotency key: `salvage_panics_after_a_keyed_write.py`. It took the table of their results for a deleted index, and now passes over it.
The test is `the_results_of_keyed_writes_are_not_taken_for_a_deleted_index`.
