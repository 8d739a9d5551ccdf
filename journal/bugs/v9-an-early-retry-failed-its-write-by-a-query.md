# An early retry failed its write by a query

**How it showed.** An independent check of recorded requests met it, and `early_retry_fails_its_write_by_a_query.py` repeats it. Every copy of a keyed `_reindex` got a 404. No release had this bug.

**The cause.** The retry had the request start over just as the first copy put it on record. A task that was new and on record was taken for one that had lost its pin.

**The fix.** Only a task that has kept a cursor since it came on record may not begin again. To leave the record out would have been a new rule of the coordinator, and so no cure before the upgrade is finished.

**The test.** `an_early_copy_does_not_fail_a_request_by_a_query`.

**What it cost.** Nothing.
