# O8: a later `default_search` was passed over

An independent test of upgrades added a `default_search` with synonyms by `PUT _settings`. A field with an `analyzer` found nothing by them, until a switch that was meant to change nothing.

## The cause

A field is made to name `default_search` as its `search_analyzer`, for [the sake of older fields](t-default-search-was-passed-over.md#attacked). That was done only when it was mapped.

## The fix

The change that adds a `default_search` also updates those fields, in the same epoch. One that removes it takes the name from them again. Otherwise a reset, which had worked, would have been refused
because they are searched with it. The coordinator's check now looks at the updated fields, which is a new rule and so waits for cluster version 9.

The test is `mapped_fields_follow_a_default_for_searches_that_is_added_or_removed`. The cost is that such a reset gets a 400 until the upgrade is finished.
A field that `bb576157` has passed over cannot be told from an older one, and keeps its `analyzer` until it is given a `search_analyzer`.
