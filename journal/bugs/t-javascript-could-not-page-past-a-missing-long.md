# T: JavaScript could not page past a missing `long`

**How it showed.** Found by a tester of OpenSearch's clients, with `testing/reproducers/paging/javascript_cannot_page_past_a_missing_long.py`. `search_after` got a 400 once a page ended in a hit that lacked the field.

**The cause.** Such a hit shows the end of the type's range. JavaScript reads that as a double, and sends back 9223372036854776000, which is no `long`.

**The fix.** A number beyond the range that is the same double as its end stands for that end, as in OpenSearch. So it does for an `unsigned_long`, and for a `date`, where OpenSearch refuses it.

**The test.** `a_client_that_reads_numbers_as_doubles_pages_past_those_that_are_missing` failed before. The script holds.

**What it cost.** Nothing. Real values beyond 2^53 are still rounded by such a client, as with OpenSearch.

## Attacked

Every type of number, and dates, were paged in both orders with missing values first and last, with the ends rounded and sent as integers, doubles and strings. Nothing was found at cluster version 7; at version 6 a hit is skipped where a real 0 of an `unsigned_long` meets missing ones, which the guide to upgrading lists.
