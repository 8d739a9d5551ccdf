# A lenient point was dropped

An independent test of clients wrote the longitude 373.4, as a map gives it once it has been panned round the world. With `ignore_malformed` the write succeeded, and no geo search found it.
OpenSearch wraps such a point. It also takes `{"geohash": …}`, which was dropped here too.

## The cause

For a point, that option means more than it does for a number, and we had given it only the common meaning.

## The fix

Fields that are mapped from version 9 on have the option `WrapsPoints`, and read both. Our first idea was to go by the epoch's version. But a stored source is read again by the newest rules whenever it is edited or reissued,
so a reissue would have changed the hits, and two builds would have differed. Older fields therefore need a reindex or a restore.

The test is `a_lenient_point_wraps_round_the_world_unless_its_field_is_older_than_version_9`. The cost is one more option in the catalog's format.
