# Q15: Seven small answers differed from OpenSearch's

Independent tests of clients and of the API compared the newer types, `filter_path` and `_mget` with OpenSearch.

## The cause

An `ip` was aggregated by its spelling, and `fields` showed a `half_float` rounded. A lookup descended below its `path`, `more_like_this` knew no patterns, and `_field_caps` no generated fields.
`filter_path` split at every dot, and `_mget` always took `docs` first.

## The fix

Each does what OpenSearch does. Addresses are aggregated by the multi-field that has their order, in `composite` too, so the groups still cut the buckets.

The six tests are in `crates/epochal/tests/api/details.rs`, from `buckets_of_addresses_are_in_the_order_of_their_numbers` on.

## The cost

The `missing` of an `ip` must be an address. A `composite` of addresses keeps its old order until cluster version 9, since an older gateway may give its next page.
