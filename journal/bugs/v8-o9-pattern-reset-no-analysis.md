# O9: a pattern reset no `analysis`

An independent test of upgrades sent `{"analysis.*": null}` to `PUT _settings`. It was acknowledged, and the synonyms went on matching.

## The cause

`analysis` is kept apart from the other settings, and patterns were held only against those. A null for a part of it, such as `analysis.analyzer`, did nothing either.

## The fix

Both reset all that they name, before the request's other settings are added. The result is checked like any change of `analysis`, so a reset of what a field is indexed with gets a 400.
That would have broken programs that send `{"*": null}` to such an index. So that pattern then leaves `analysis` as it is, with a warning.

The tests are `a_null_resets_all_the_analysis_that_it_names` and `no_pattern_resets_the_analysis_that_a_field_is_indexed_with`. The cost is that `{"*": null}` now drops search-time synonyms, as the manual said it would.
