# An alias took in closed indexes

**Who found it.** An independent test of regressions and other routes.

**How it showed.** An alias that was added by `shop-*` also got a closed index, so every search of it was a 400. `_field_caps` refused an alias with a closed index, and `allow_no_indices=false` refused a list with a wildcard that fitted only closed ones.

**The cause.** The fix of M8 taught only the gateway's selection about closed indexes, and the coordinator expands the patterns of aliases by itself.

**The fix.** The other requests that expand a pattern were put to OpenSearch 3.9. As there, adding and removing aliases, `_field_caps` and `GET _settings` now pass over closed indexes, and so does the check of an alias's filter. `PUT _settings`, `GET _alias` and `_cat/indices` include them in both.
Two differences stay: snapshots include closed indexes, and `_close` also lists those that were closed already.

**The test.** `aliases_and_descriptions_pass_over_a_closed_index`, and `alias_by_a_pattern_takes_in_closed_indexes.py`.

**What it cost.** A closed index loses an alias only if it is named.
