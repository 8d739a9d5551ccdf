# B6: Paging lost hits at the end of a range

**How it showed.** With `search_after`, paging ended early or never, once a page ended on an `unsigned_long` of 0 or on an integer's maximum:
`testing/reproducers/paging/paging_loses_hits_at_the_end_of_a_range.py`.

**The cause.** A missing number is shown as the end of its type's range, but sorted beyond a real one there. `search_after` took that number for "missing", so
the next page began at another place than where the last had ended.

**The fix.** A sort key carries that stand-in, and a missing value ties with it, as in OpenSearch. The order now depends only on the values that are shown. `search_after`
also takes a sum of nested integers that is too large for an integer, which it had shown and then refused.

**The test.** `paging_passes_the_ends_of_a_range_where_values_are_missing_too`. The random searches of `search` have stand-ins too.

**What it cost.** A field in each sort key of a step, from cluster version 7. Pits and scrolls from before keep the old order, since a scroll's id holds a place in that.

## Attacked

Some hundreds of random sorts were paged through and compared with one long page: eleven types at the ends of their ranges, dates with formats, distances, and the nested modes. None differed.
