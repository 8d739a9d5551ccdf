# `gc_deletes` was not obeyed, so a deleted document came back

**How it showed.** An independent test of clients set `gc_deletes` to a day, deleted a document with the external version 6, and replayed version 5 twelve minutes later. That was `created`, where OpenSearch gives a 409.

**The cause.** The setting was taken for one that only tunes OpenSearch, and every tombstone lasted 11 minutes.

**The fix.** From cluster version 9, a tombstone lasts for the setting's time or ten minutes, whichever is longer, and one minute more. Each has its own expiry already, so no format changes, and the setting holds only for later deletes.
To refuse it would have broken programs that send it.

**The tests.** `the_versions_of_deletes_last_for_gc_deletes_also_through_a_switch` and `gc_deletes_lets_a_deleted_document_return.py`.

**What it cost.** Such an index keeps a small row for each delete for that long.
