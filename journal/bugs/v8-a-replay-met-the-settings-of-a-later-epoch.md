# A continuous restore gave old mappings to an index with later settings

**How it showed.** Found by restoring ten indexes across one change each, before any release had it. If a search analyzer had been removed since the last snapshot, or `mapping.coerce` or `mapping.ignore_malformed` set, no later epoch could be
restored until the next snapshot. A `_source` filter that had been removed came back.

**The cause.** The index is made with the settings of the epoch that is wanted, and then given each mapping that it had on the way there. Those were taken to differ only by growth, which version 8 has made untrue.

**The fix.** An earlier mapping gives only its fields and what goes into them. All that can change, or that rests on a setting, comes from the last one (`in_terms_of`).

**The test.** `a_log_is_replayed_across_changes_of_what_a_mapping_rests_on`, which failed first.
