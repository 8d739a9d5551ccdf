# `migrate` refused synonyms that the first release took

**Who found it.** An independent test of the operator's tools.

**How it showed.** One index with `"expand": "True"` failed it, and every restore of that index.

**The cause.** That release took any word but `false` for true.

**The fix.** So do the rules that its indexes are restored under.

**The test.** `migrate_refuses_synonyms_that_the_old_build_took.py`.

**What it cost.** Nothing.
