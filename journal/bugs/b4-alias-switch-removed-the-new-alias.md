# B4: A switch removed the alias that it had just added

**How it showed.** `[add shop-2 shop, remove shop-* shop]` was acknowledged, and left no alias. The next write made an index called `shop`
(`testing/reproducers/mappings/alias_switch_removes_the_new_alias.py`).

**The cause.** Each action went by what the actions before it had left. OpenSearch looks every `remove` up in the aliases as they were before the request.

**The fix.** So does the coordinator now. OpenSearch was also asked about removals that find nothing: they are passed over, unless the request has nothing else to do, or
they have `must_exist`, which each of their indexes must then satisfy.

**The test.** `a_remove_takes_the_aliases_that_there_were_before_its_request`, which failed without the fix.

**What it cost.** A rule of version 7, and a variant of `AliasChange`. At version 6 an upgraded gateway moves removals with a `*` to the front, which mends the switch above.

## Attacked

350 random requests of up to three actions went to OpenSearch too. Now that a removal need not find anything, two kinds of name that had got a 404 were passed over in silence.
`"alias": "_all"` removed nothing, and `["*", "-kept"]` removed `kept` too. `_all` now stands for every alias or index, and an exclusion in a removal gets a 400. Listings had ignored
exclusions, and now obey them. The tests are `no_alias_or_template_is_deleted_against_an_exclusion` and `neither_all_nor_an_exclusion_is_taken_for_an_alias_that_does_not_exist`.

What still differs is which odd requests are refused. OpenSearch has a 404 for a pattern that fits an index which the same request deletes. A second removal with `must_exist` [now gets one here too](t-four-corners.md).
Epochal has one for deleting an index twice, and for removing an alias from it.
