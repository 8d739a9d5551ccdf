# X13: one partner's key took all room for fields

An independent test of keys had a partner write ever new fields to its own indexes. The shop's own write with a new field was then refused for good.

## The cause

The room for mappings had no shares. Nor had the 1,500 places for indexes.

## The fix

The indexes that a limited key covers may grow by its writes only while they have at most twice what stays free. The gateway checks that for each item. From cluster version 9 the key also travels with the proposal, so that requests side by side cannot pass the share, and new indexes are held to it too.

The test is `one_limited_key_cannot_take_all_the_room_for_fields`. A limited key can fill 8 of the 12 MB, and make 1,000 indexes.
