# A long keyed task was applied again by a successor

**Who found it.** An independent test of followers.

**How it showed.** An `_update_by_query` of eleven minutes was retried just after a planned promotion, and cut every price twice.

**The cause.** Followers get the table of keys, in which a task's key was claimed once, as it began. What kept it alive at the source was its receipt, which stays behind.

**The fix.** While a receipt is prolonged, its key is added to the table anew every 20 seconds, which is within a key's slack. Receipts themselves cannot pass on: a member has only their present state, while a segment needs that of its own last epoch.

**The tests.** `long_keyed_task_is_applied_again_after_a_promotion.py`, and `a_key_passes_on_for_just_as_long_as_its_source_would_keep_it`.

**What it costs.** Up to 33 records of 26 bytes for each running task.
