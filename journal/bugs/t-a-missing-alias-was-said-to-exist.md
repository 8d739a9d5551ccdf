# T: A missing alias was said to exist beside one that did

**How it showed.** Found by a tester of the clients. `HEAD /_alias/present,missing` and its `GET` gave a 200, where OpenSearch gives a 404 (`testing/reproducers/mappings/missing_alias_is_said_to_exist.py`).

**The cause.** Only a listing that was wholly empty was a 404.

**The fix.** Each alias that is given by its whole name must be in the listing, unless an exclusion follows it.

**The test.** `a_list_of_aliases_is_found_only_if_each_of_them_is`.

**What it cost.** Nothing. The 404's body is an error, where OpenSearch's also lists the aliases that it found.

## Attacked

Some thirty lists with patterns, exclusions, `_all`, empty parts and escapes were asked with `GET` and `HEAD`, of all indexes and of one. Nothing was found.
