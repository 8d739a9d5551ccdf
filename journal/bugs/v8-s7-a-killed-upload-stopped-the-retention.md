# A killed upload stopped the retention

**How it showed.** An independent test of the fix for S7 found it, before any release had it. A gateway was killed while it saved changes to a folder. Once those had expired, every `_cleanup` failed, and nothing was swept.

**The cause.** `object_store` writes `NAME#1` and renames it. Its own listing hides such names, ours did not, and it refuses to delete them.

**The fix.** Our listing leaves them out too.

**The test.** `an_upload_that_was_cut_short_is_not_listed`.

**The cost.** The half-written file stays, as it did with `bb576157`.
