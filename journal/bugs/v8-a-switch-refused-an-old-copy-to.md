# A switch refused the `copy_to` of an old index

**How it showed.** It was a lead from reading the changes since `b2e1ba4`, which took a `copy_to` into an object. An index that has one got a 400 from every switch.

**The cause.** The copy's definition was checked like that of a new index.

**The fix.** A fault that the source has too is let be, as in a change of its mapping. A new one is still refused.

**The test.** `a_switch_keeps_a_copy_to_that_only_an_earlier_release_took`. The same lead's `total_fields.limit` of -1 [had been fixed](v8-a-restore-refused-definitions-that-a-cluster-held.md).

**What it cost.** Nothing.
