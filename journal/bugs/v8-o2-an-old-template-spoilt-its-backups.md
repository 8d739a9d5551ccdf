# O2: An old template spoilt its backups

An independent test of the operator's tools made a template with `"index_prefixes": {"max_chars": 20}` on `bb576157`. The next build restored no backup that had it, and made no index from it by `PUT`.

## The cause

A template is kept as it was sent. That release ignored the option, and [the next one checks it](v8-q6-search-as-you-type-missed-prefixes.md).

## The fix

A stored or saved template is read in the newest way that takes it.

The test is `a_template_with_an_option_that_was_not_read_before_version_9_is_restored_and_used`. A `PUT` of an index reads its template once more.
