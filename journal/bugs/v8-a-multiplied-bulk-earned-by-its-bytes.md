# A bulk that its mapping multiplies held the watermark for 2 s

`amplify --seed 52091 --first 25 --cases 1` found this, with 15 MB into 165 multi-fields. On quiet cores the watermark stood for 1.7 s.

## The cause

[The bound by threads](v8-k40-a-bulk-of-ten-megabytes-failed-other-writes.md) gives way to what a request's bytes earn, so that 100 MB of ordinary documents fit. This bulk got 740 million in that way, where its nodes' memory allows 400.

## The fix

A bulk earns nothing beyond that bound if its dry run costs over twice what its bytes would earn. It could not have fitted anyway. The gateway writes the grant, so this holds at every cluster version.

The test is `a_bulk_that_its_mapping_multiplies_is_granted_no_more_for_being_larger`. More of such a bulk's items get a 429, and have to be sent again.
