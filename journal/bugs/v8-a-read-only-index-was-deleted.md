# An index with `blocks.read_only` could be deleted

**How it showed.** Found by reading, and repeated, before any release had it. In OpenSearch that block guards an index against deletion, which is how it differs from `read_only_allow_delete`. Here it was accepted, and the index was deleted.

**The cause.** All three blocks were taken to mean the same.

**The fix.** The coordinator refuses the deletion with a 403, whether it comes by `DELETE`, by `remove_index` or by a switch.

**The test.** `an_index_that_is_read_only_cannot_be_deleted_unless_its_block_allows_that`, which fails without the fix.
