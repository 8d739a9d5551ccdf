# K31: a limited key was shown what a mapping leaves out of `_source`

The manual admitted that highlights and `fields` showed excluded fields, to a seller's key too.

## The cause

The whole document is kept, and only `_source` itself was filtered.

## The fix

For a limited key, `Reader::as_shown` filters the documents from which highlights, fields, script fields, inner hits and lookups are made. Filtering every fetch would have been shorter, but inner hits and completions need the whole document to find their matches. Limited keys reach no feed, copy or backup.

The test is `a_limited_key_is_shown_nothing_that_a_mapping_leaves_out_of_the_source`. As in OpenSearch, an indexed field can still be searched, sorted and aggregated by.
