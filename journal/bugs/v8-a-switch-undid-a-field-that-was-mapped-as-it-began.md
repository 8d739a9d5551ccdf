# A switch undid a field that was mapped as it began

**How it showed.** An independent check of recorded requests added a multi-field just after a switch had made its destination, or before its keyed retry. The new index lacked it: `switch_undoes_a_field_mapped_as_it_begins.py` and `retried_switch_undoes_changes_of_fields.py`.

**The cause.** Later fields were taken to be carried over in any case. But that was written for those which documents bring, and passes over multi-fields, changed options, and any field where the destination has other rules.

**The fix.** From cluster version 9, the catalog notes when a request last changed each mapping. A switch fails if that was after it read its source. To compare the fields would also have failed it for those that documents bring.

**The test.** `a_switch_does_not_undo_a_multi_field_that_is_mapped_as_it_begins`, and a third case in `the_retry_of_a_switch_takes_the_first_copys_index_only_if_the_source_is_as_it_was`.

**What it cost.** An epoch for each index in the catalog. A plain field that is mapped in those moments now fails the switch too, where it was carried over.
