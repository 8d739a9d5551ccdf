# W5: A bulk in instalments outlived its index

**How it showed.** An independent test of writes deleted an index in the middle of a large bulk. The rest brought it back, or filled a new one of its name.

**The cause.** The bulk remembered names and not indexes, and looked only as an instalment was sent, with up to 32 under way.

**The fix.** A name is bound to the index that its first item has reached. Kept results already tell that index's name and the epoch, so no format changes. Only one instalment at a time tries names that are not bound.
Later items expect that very index, and their request is aimed again if the name has just come to lead elsewhere. They follow a switch, whose copy has the earlier items. They go past an alias that has moved, with its routing, as in OpenSearch.
A retry that comes after the catalog has forgotten that alias cannot know the routing, so its items get a 429.

**Attacked.** An independent test of this fix gave one index two names in a bulk, and the second brought it back. Now the index's own name and all of its aliases are bound with the first.
A retry that comes after the catalog has forgotten a deleted index cannot know its aliases. It gives a 429 for a new name that leads to no older index, since a 404 would have a sound item dropped.

The same test found that only this build could name the index of an item that went past its alias (`retry_at_an_old_gateway_names_an_alias_as_its_index.py`). Its kept result now does.

**What was rejected.** Binding a name in the gateway's memory as it is first resolved would keep all instalments under way at once, but two copies could then bind it differently. The model shows that.

**The tests.** `testing/spec/src/instalments.rs`, `testing/sim/tests/rebinding.rs`, `bulk_in_instalments_outlives_its_index.py` and `bulk_by_two_names_brings_its_deleted_index_back.py`.

**What it cost.** A bulk that comes to a new index in every instalment, or that has a missing one in each, is applied one instalment at a time.
