# A hidden index made an alias a 404 for a limited key

An independent test of clients saw that a get by an alias was a 404 once the alias had a second index, which the key could not see. The manual says that for the key no other index exists.

## The cause

The name was resolved among all indexes, and the refusal of an alias of several was then disguised.

## The fix

If just one of the alias's indexes is visible, the name means that one. The test is `to_a_limited_key_an_alias_has_only_the_indexes_that_it_may_see`. The fix costs nothing.

The same test saw a write with an added key get a 503 after 3 s of an outage, although it had a longer `timeout`. That is no bug: the write was not applied, and by then a gateway refuses new writes of every key alike.
