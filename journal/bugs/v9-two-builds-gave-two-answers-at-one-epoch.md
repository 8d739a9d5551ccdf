# Two builds gave two answers at one epoch

**Who found it.** An independent test of upgrades.

**How it showed.** Under one point in time, a new gateway found other hits than an old one: `testing/reproducers/upgrades/upgrade_changes_prefixes_and_synonyms_of_a_pit.py`.

**The cause.** Fixes of what a search means held at once, and did not [go by the version of its epoch](t-searches-go-by-their-epochs-version.md).

**The fix.** Every change to searches since `bb576157` was read for that. These now wait for an epoch of version 9: the prefixes of a search box, `max_expansions` beyond 1,024, all changes to analyzers,
the ties under `track_scores`, completions, the path and the routing of a lookup, patterns in `more_like_this`, the order of addresses, and the doc values of a `half_float`.

Three kinds do not wait. What the old build refused has no old answer, and what depended on its plan has no single one. Sorts and facets of several indexes would have needed a second copy of their merging, and cannot be asked for under a point in time.

**The test.** `an_epoch_from_before_version_9_keeps_the_answers_that_an_older_gateway_gives`.

**What it cost.** Those searches stay wrong until the upgrade is finished.
