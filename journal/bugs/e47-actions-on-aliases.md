# E47: Actions on aliases differed from OpenSearch's, and a retry's 404 lacked its index

**How it showed.** A request that deleted an index and had a `remove` for it got a 404, where OpenSearch gave a 200. A pattern with `must_exist` was taken although
it fitted an alias that an earlier action had removed, which [the first fix](t-four-corners.md) had missed.

**The cause.** OpenSearch resolves all names by the state before the request, and then acts. Epochal deleted indexes first, so that later actions could not find them,
and asked of `must_exist` only that some alias was left.

**The fix.** Mending one spelling at a time had failed once, so the coordinator now follows the same order, from cluster version 8.

- Indexes are deleted last. An action that would really change an alias of one still gets a 404, as in OpenSearch. So the lead holds only for a `remove` that finds nothing there.
- With `must_exist`, every alias that fitted at the start must still be there. One action's patterns may overlap, so it travels as one change.
- `must_exist` may be false, which used to get a 400. With a pattern of aliases it still does, since OpenSearch acknowledges that and removes nothing.
- An empty name, and an alias in place of an index, get a 400.

**The 404 of a retry.** The refusal that is kept under a key has a kind and a reason, and no index. A new field would have needed a new format, so the gateway finds which of the
request's names gives that very error.

**The tests** are `each_action_finds_its_indexes_and_aliases_as_they_were_before_the_request`, `must_exist_may_be_false_once_the_upgrade_to_version_8_is_finished` and
`the_retry_of_a_change_of_settings_names_the_index_that_was_missing`. OpenSearch 3.9 gave the same status and the same aliases for all 18 requests of the first.
