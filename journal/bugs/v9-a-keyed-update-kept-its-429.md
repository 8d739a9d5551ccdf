# A keyed update kept its 429

**How it showed.** An independent check of recorded requests ran contended scripts that named new fields. Some got a 429, and so did every retry with their keys: `keyed_update_keeps_its_429.py`. No release had this bug.

**The cause.** The result of the fourth try is kept under its key, but a 429 tells a client to send the same key again.

**The fix.** Such a write gets a 409, which is final. Trying on under further keys would let a late retry apply it, and the first key would then expire too soon after that.

**The test.** `a_write_that_is_overtaken_again_and_again_neither_fails_for_that_nor_leaves_a_field`.

**What it cost.** Nothing.
