# Date math failed a whole `_mget`

**Who found it.** An independent test of regressions and other routes.

**How it showed.** One item with date math in its `_index` made the request a 400, where `bb576157` failed only that item.

**The cause.** The new refusal of date math was added to a check that `_mget` made while it parsed its body.

**The fix.** Only each lookup makes that check. So a pattern or a list also fails just its own item, as in OpenSearch.

**The test.** `a_name_that_cannot_be_read_fails_only_its_own_item_of_an_mget`.

**What it cost.** Nothing.
