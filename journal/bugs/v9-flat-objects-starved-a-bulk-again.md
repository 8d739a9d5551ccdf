# Flat objects starved a bulk again

**How it showed.** An independent test of [the fix for races](v8-m10-a-write-that-lost-a-race-chose-a-type.md) ran `flat_objects_starve_a_bulk.py`, which is too slow for CI. Every large bulk got a 429. No release had this bug.

**The cause.** The leader held back new flat objects for such a bulk only if they were proposals of their own. Now they come with batches.

**The fix.** A batch that brings such a change waits too, unless it is one of those that are waited for.

**The test.** `changes_wait_for_longer_each_time_that_a_batch_has_come_too_late` now tries both ways of bringing a change.

**What it cost.** Nothing.
