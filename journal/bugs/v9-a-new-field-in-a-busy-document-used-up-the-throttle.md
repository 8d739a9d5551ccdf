# A new field in a busy document used up the throttle

**How it showed.** An independent test of [the fix for races](v8-m10-a-write-that-lost-a-race-chose-a-type.md) sent bulks of 300 KB that brought a field in a document which others kept patching. An idle cluster refused 9 of 21: `new_field_in_a_busy_document_is_refused.py`. No release had this bug.

**The cause.** For a second, the batch was staged anew in every epoch, and each try counted against the partitions' throttles.

**The fix.** A request is turned away for its documents twice at most, or up to eight times if it is small. An `index` or a `doc_as_upsert` without a condition never is, since it stores its fields whatever it meets.

**The test.** `a_document_that_never_rests_still_takes_a_new_field_after_a_few_tries` counts the bytes that are sent.

**What it cost.** Such a write can still fail, and leave its field, if a rival has just created the document with another routing.
