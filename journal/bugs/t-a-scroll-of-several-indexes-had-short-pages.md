# T: A scroll of several indexes had short pages

**How it showed.** Found by a tester of OpenSearch's clients. A scroll of an alias or a wildcard gave a short page at the end of each index. OpenSearch fills every page but the last, so a client that
stops at the first short one got 25 of 60 documents, and no error: `testing/reproducers/paging/scroll_of_several_has_short_pages.py`.

**The cause.** A page ended with the first index that gave any hit.

**The fix.** It is filled from the next indexes. The pages of a request by a query still end with their index, since no client sees them and each batch is for one index.

**The test.** `only_the_last_page_of_a_scroll_of_several_indexes_is_short` failed first.

**What it cost.** Nothing: the same searches are made, in fewer requests.

## Attacked

Pages stayed full and exact through 421 scrolls under kills and pauses, with indexes deleted meanwhile, and across an upgrade.

A tester of this fix found that `"sort": [{"p": "asc", "_doc": "asc"}]` passed for a sort by `_doc` alone (`scroll_of_several_sorted_by_a_field.py`). Its hits were out of order, and had false sort values.
It now gets the 400 that the manual promises, as `a_scroll_goes_through_several_indexes_if_their_hits_need_no_order` checks.
