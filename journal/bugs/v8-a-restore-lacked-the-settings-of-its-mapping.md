# A restore lacked the settings that its mapping rests on

**How it showed.** Found by reading, before any release had it. Neither a backup nor a snapshot of an index with over 1,000 fields could be restored.

**The cause.** Both restores held back all `mapping` settings until the documents were in, which was right while those only lowered limits. Now `total_fields.limit` raises one, and `ignore_malformed` and `coerce` are
the fields' defaults, which a saved mapping does not repeat. So the fields would also have been made without those.

**The fix.** One function, `suspend_limits`, serves both restores. It holds back only the limit on nested objects. A wide mapping is filled under the highest limit on fields, since its own may have been lowered since.

**The tests.** `an_index_is_restored_with_the_settings_that_its_mapping_rests_on` and its twin for snapshots, which failed first.
