# A failed listing had all snapshots swept

**How it showed.** An independent test of backups found it. The store answered a listing with an error inside a 200, and `_cleanup` deleted every object.

**The cause.** `object_store` reads any XML as an empty last page, and in a folder leaves out what it cannot look at. We took a 404 for the end of a listing too.

**The fix.** A page must be a `ListBucketResult` that is the last or names the next. Folders are walked with `walkdir`, and any error fails the listing. Each snapshot is also found by its anchor, in a second listing.
Only files with the names that Epochal gives are read as snapshots or swept, so a stray `.DS_Store` no longer blocks a restore.

**The test.** `a_cleanup_deletes_nothing_after_a_failed_listing_nor_any_file_of_another` and `only_a_whole_listing_and_a_missing_key_are_taken_at_their_word`.

**The cost.** Twice the listings for each look at the snapshots.
