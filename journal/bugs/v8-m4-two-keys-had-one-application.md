# M4: Two keys had one application

**Who found it.** An independent test of API keys.

**How it showed.** `vendor-13134` and `vendor-13797` shared their idempotency keys, so a sale was dropped:
`testing/reproducers/security/two_keys_share_an_application.py`.

**The cause.** An application is 32 bits of a hash of its name, and only the file of keys was checked for collisions.

**The fix.** The coordinator gives the later application the next free number. It does so for keys that already exist too, in the first epoch of
version 9. Before that version a gateway refuses to add such a key. It always refuses one that collides with its own file, which the
coordinator cannot see. A longer hash would have enlarged millions of records, and hidden every first attempt from its retry at the upgrade.

**The test.** `an_added_key_shares_idempotency_keys_only_with_the_application_that_it_names`.

**What it cost.** A field of an API key, from version 9. Of two keys that collided, one gets new idempotency keys as the upgrade is finished.
