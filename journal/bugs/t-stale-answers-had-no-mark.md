# T: Some stale answers did not say so

**How it showed.** Found by the check of promises, with `testing/reproducers/search/stale_answers_without_a_mark.py`. On the minority side, `_source`, `_mapping`, `_settings`, `_alias`, `_field_caps`, `_validate/query` and `_cat`
answered `min_epoch` from a stale snapshot, and looked just like fresh answers.

**The cause.** Their bodies have no place for `stale`: a member beside the indexes' names would pass for an index. The epoch had a header, and `stale` had none.

**The fix.** Every stale answer has the header `Epochal-Stale: true`. It is set where the bound of 5 s is, so no endpoint can have one without the other. The 404 of a `_cat` table had neither, and now has both.

**The test.** `every_stale_answer_says_so_in_a_header` failed without the fix.

**What it cost.** Nothing for fresh answers.

## Attacked

Of 56 kinds of request on the minority side, every read of documents or of the catalog was marked or refused.

A tester of this fix found that `_open` and `_close` dropped the snapshot at which they looked the index up, and so the header (`testing/reproducers/search/open_and_close_are_stale_without_a_mark.py`).
They now answer as other reads do, and the test has both.
