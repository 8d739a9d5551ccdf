# A keyed retry showed the fields that a mapping leaves out

An independent check of clients' records retried an `_update?_source=true` after a switch had deleted its index, and got the whole source: `testing/reproducers/writes/keyed_retry_shows_excluded_fields.py`.

## The cause

The partition kept the whole source for retries. The gateway filtered it by whatever index had that name now.

## The fix

From cluster version 9 the partition applies the mapping's filter, so that it keeps what was shown. To show nothing when the index is gone would have changed the answers of indexes that have no filter.

The test is `the_retry_of_an_update_shows_the_same_after_its_index_has_gone_or_been_made_anew`. The filter now runs in the epoch, at 4 units for each byte and scan.
