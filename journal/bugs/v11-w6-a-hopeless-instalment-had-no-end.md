# W6: A keyed bulk with a hopeless instalment never ended

**How it showed.** In an independent test of writes, one instalment needed more memory than a request may have. Every retry got a 504, and the bulk stayed half applied.

**The cause.** Any error of a keyed bulk's instalment became an unknown outcome, whether or not it would pass.

**The fix.** An instalment that needs too much memory tries half as many items, and the others become its [rest](v11-w3-a-costly-bulk-was-left-to-its-client.md). Any other lasting refusal is kept under its key as the error of its items, and the bulk goes on:
a 403 for a limited API key, and otherwise a 429. So is the refusal of one document that has waited in vain for a lull. An instalment that is too late for its key is no longer tried again.

**Attacked.** At first any overload in the last quarter of the `timeout` was kept so. An independent test of this fix then got lasting 429s on an idle cluster, where an instalment had only waited for its sibling (`keyed_bulk_keeps_429s_when_its_time_is_short.py`).

**The tests.** `an_instalment_that_needs_too_much_memory_is_applied_in_parts`, `a_limited_keys_items_for_too_many_indexes_are_put_off_and_not_applied` and `keyed_bulk_with_a_hopeless_instalment_never_ends.py`.

**What it cost.** An epoch for each refusal.
