# `exists` took time by the square of the fields

`amplify --seed 52091 --first 1 --cases 1` found this. Twenty small searches with 64 `missing` aggregations each, on an index of 9,000 fields, had no answer 2 s after their `timeout`.

## The cause

For each field of the mapping, `exists` looked its own name up among all of them again. A profile gave that most of the gateway's time, in which it does not look at the deadline.

## The fix

It looks the name up once. The test is `exists_is_compiled_for_the_widest_mapping`. The fix costs nothing.
