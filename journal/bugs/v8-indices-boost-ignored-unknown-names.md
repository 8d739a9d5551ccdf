# `indices_boost` ignored unknown names

**Who found it.** An independent test of regressions and other routes.

**How it showed.** A misspelt index, date math, a list or `_all` boosted nothing, with a 200.

**The cause.** Each name was only tried as a pattern on the index that was being searched.

**The fix.** From cluster version 9, a missing name gets a 404 under the same options as in OpenSearch, date math and lists get a 400, and `_all` boosts all. A boost for a closed index is still taken, since it can change no answer.

**The test.** `a_boost_for_an_index_that_is_not_there_is_refused`.

**What it cost.** A search that boosts a deleted index needs `ignore_unavailable`.
