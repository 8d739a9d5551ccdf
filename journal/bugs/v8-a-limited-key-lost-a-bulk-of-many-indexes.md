# A limited key's bulk to over 256 indexes got a 400

An independent test of clients sent a year of orders to daily indexes. With a limited key the whole bulk got a 400, which shippers drop: `testing/reproducers/security/limited_key_loses_a_bulk_of_many_indexes.py`.

## The cause

The check of the key's indexes bounded its own work by refusing the request at its 257th name.

## The fix

It stops there instead. The items for further names get a 429 each, as with any key, and are checked when they are sent again.

The test is `a_limited_keys_items_for_too_many_indexes_are_put_off_and_not_applied`. The fix costs nothing.
