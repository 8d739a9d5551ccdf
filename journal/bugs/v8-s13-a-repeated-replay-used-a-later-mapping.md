# A repeated replay used a later mapping

**How it showed.** An independent test of backups found it. A restore whose gateway was killed failed, or found documents by a field that had been mapped after them.

**The cause.** One step gave an index several mappings, and a mapping cannot be taken back.

**The fix.** A step ends before any index needs a second mapping, and the cursor can stand within a segment. No mapping has a field that the restored epoch lacks.

**The test.** `a_replay_that_is_taken_over_writes_each_change_under_its_own_mapping`.

**The cost.** Each change of the definitions takes another step, which reads a few pages again.
