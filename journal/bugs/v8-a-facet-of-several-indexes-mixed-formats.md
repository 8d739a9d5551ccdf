# A facet of several indexes mixed formats of dates

**Who found it.** An independent test of regressions and other routes.

**How it showed.** One list of buckets had both `2024-01-02` and `05/01/2024` as its `key_as_string`.

**The cause.** Each index spelled its own keys, and the sum kept them.

**The fix.** Every index's aggregations use the format of the first index that maps the field, which is also what OpenSearch showed.

**The test.** `dates_are_shown_in_the_format_of_the_first_index`.

**What it cost.** The bounds and the `missing` of such a facet are read in that format too.
