# X10: A small bulk to a wide index held all writes

An independent test of one client's harm to others sent 1,000 listings of 30 attributes each to an index of 9,000 fields. A write to another index waited 5 s.

## The cause

The epoch took about ten times what it was charged. A profile showed three reasons:

- Half of the time went to comparing each member's path with every field's, at a price of one unit, or a nanosecond, for each.
- A fifth went to the same search at the gateway, which looks for new fields.
- Another fifth went to finding columns by looking at each, as feeds were written, decoded and inserted. That grows with the square of the columns.

## The fix

A wide mapping's paths are hashed to a byte each, once for a document, and a member scans those (`source/path_hashes.rs`). Columns beyond the first 64 are found by a map (`store/column_places.rs`).

A higher price would have had to wait for cluster version 9, and would have refused bulks that OpenSearch takes. As it is, prices and results are unchanged, so the fix holds at every version.

The test is `a_member_is_compared_with_few_of_a_wide_mappings_paths`, which replaced [one that judged time](v9-a-test-of-wide-mappings-judged-time.md). Mappings of up to 256 fields are read as before.

On quiet cores this script holds even without the fix, so only the test tells the two apart. `costliest_bulks_fail_other_writes.py` sends such an index three shapes of 10 MB, of which one took [a further fix](v8-k40-a-bulk-of-ten-megabytes-failed-other-writes.md).
