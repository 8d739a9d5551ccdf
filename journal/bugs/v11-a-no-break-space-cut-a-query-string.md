# A no-break space cut a `query_string`

**Who found it.** An independent test of clients, with Spring Data.

**How it showed.** `findByWeight` for "10 kg" with U+00A0 missed its document and found another, and a `_delete_by_query` deleted that one.

**The cause.** Tokens ended at any of Unicode's spaces. Lucene has five.

**The fix.** From version 11 they end only at those five. A `simple_query_string` had its own list already.

**The test.** `no_break_space_has_spring_delete_other_documents.py`.

**What it cost.** Nothing.
