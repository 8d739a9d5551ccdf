# A test of wide mappings judged time, and failed CI

CI refused `b25cd02e` for `many_fields_with_like_names_take_little_longer_than_with_unlike_ones`, the test of [X10](v8-x10-a-small-bulk-to-a-wide-index-stopped-all-writes.md).
It wrote one listing 20 times under a mapping of 9,000 like names, and then 20 times under unlike ones. The least CPU time of the first could be half as much again as that of the second. They were 935 and 587 µs.

## The cause

A thread's CPU time does not count the time that others run, but it does grow while another thread shares its core or its caches. The two series ran one after the other, for some 20 ms each, beside other tests.
That is the likely cause, and it cannot be proved from CI's log. The count below shows that the product does no more work than it should.

## The fix

`a_member_is_compared_with_few_of_a_wide_mappings_paths` counts comparisons of paths instead. Each member may be compared with under a hundredth of the fields, and must be compared with one, so a reader that goes round the hashes fails too.
It also covers the gateway's search for new fields, which the old test did not. The counter exists only in tests, so it costs nothing.
