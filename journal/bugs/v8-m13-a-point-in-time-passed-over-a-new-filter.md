# M13: a point in time passed over its alias's new filter

An independent test of epochs opened points in time by an alias that was being moved. Some showed all of an index of which the alias only ever showed a part.

## The cause

The gateway looked for a filter at one epoch, and the coordinator resolved the name again at a later one.

## The fix

The gateway looks again under the pin, and closes that if the name is not fit. The same check refuses an index that is closed, or that a restore still hides. It needs no new cluster version.

The test is `a_point_in_time_never_passes_over_a_filter_that_its_alias_is_just_getting`. An opening takes one more fresh watermark and one renewal.
