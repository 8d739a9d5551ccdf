# K79: A large bulk's retry differed by its `epoch`

**How it showed.** During an upgrade from 0.9, an independent test saw 5 of 36 repeated answers to large keyed bulks differ in that member alone.

**The cause.** The new build gave it for any bulk of over 10 MB, and 0.9 for none.

**The fix.** It is given only for a bulk that was applied in instalments, which none is beside 0.9.

**The test.** `a_large_bulks_retry_gets_its_first_answer_after_an_upgrade`.

**What it cost.** At cluster version 9, a gateway of 0.10 still gives it, and so now differs from this build.
