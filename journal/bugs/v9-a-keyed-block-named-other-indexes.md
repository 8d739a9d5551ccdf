# A keyed retry of a block or a close named other indexes

**How it showed.** An independent check of promises sent `_block/write` and `_close` again with their `Idempotency-Key`. Once the alias had moved, the answer said that the new index was blocked, which it was not.
After a delete it named none, and a pattern named indexes that were made since. No retry acted on any of those.

**The cause.** Each copy looked its names up anew, and the coordinator's receipt says only that the change was made.

**The fix.** Before it proposes the change, a copy keeps its names in a bookmark, under a key that is derived from the request's. A later copy with other names replaces them only if the change has not been decided (`Request::names_to_report`).
Two copies that run at the same moment, on either side of a change of the alias, can still both be given the names of the one that came second.

**Attacked.** An independent test of that fix used up an application's receipts with 100 keyed blocks of 200 long names (`keyed_blocks_use_up_the_receipts.py`). So a list of over 1 KB is not kept,
and the retries of such a request still name the indexes that they find.

**What was rejected.** `Request::first_choice`, which serves `_cancel`, takes the request's own key. A gateway of the last release would take that bookmark for the change, and acknowledge a block that was never set.
And after a 503, a retry would block the index that the name once meant.

**The test.** `keyed_block_names_other_indexes.py`.

**What it cost.** With a key, these two requests take one more epoch and one more receipt.

**What is still open.** `keyed_block_of_long_names_names_other_indexes.py` shows the retries of a list of over 1 KB, and is expected to fail. No script shows the race of two copies.

Both have [since been fixed](v11-k19-a-keyed-block-named-other-indexes.md).
