# W4: An exclusion without a wildcard before it was passed over

**How it showed.** In an independent test of writes, `/all,-archive*/_delete_by_query` emptied the archive. So did `/*,%20-a*`.

**The cause.** As in OpenSearch, such a part is a pattern that begins with `-` or a space. It fits no name, which is allowed.

**The fix.** From cluster version 11, every request that deletes or changes what an expression finds refuses a `-` that can exclude nothing. The same goes for one under `expand_wildcards=none`.
Deletions of aliases, templates and snapshots already refused a `-`, and now see it after a space too.

**Attacked.** An independent test of this fix found that it also refused sound exclusions under `expand_wildcards=closed` (`open_of_closed_indexes_refuses_a_sound_exclusion.py`). Those are taken again, unless a write by a query would be left an index that they name. It also got past the check with a `+` before the `-`, which now counts as a space does.

**The tests.** `no_request_that_deletes_or_changes_passes_over_what_looks_like_an_exclusion` and `exclusion_without_a_wildcard_before_it_deletes_what_it_names.py`.

**What it cost.** OpenSearch takes those requests.
