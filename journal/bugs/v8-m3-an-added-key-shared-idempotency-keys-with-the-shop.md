# M3: An added key shared idempotency keys with the shop

**Who found it.** An independent test of API keys.

**How it showed.** With the default secrets, a partner and the shop both sold under the key `order-1`. Both got a 200, and one sale was
applied: `testing/reproducers/security/partners_key_takes_the_shops_idempotency_keys.py`.

**The cause.** Where the file of keys names no application, its keys have an unknown one, and that matched every other.

**The fix.** The coordinator remembers the applications of added keys, until well over an hour after their last key, and an unknown one does not
match those. Two cures in the gateway alone were weighed and dropped. Calling the file's keys `default` would apply a retry twice
while gateways restart with their first applications. Hashing the application into the key would do so during every upgrade.
Putting a key again now also keeps its application.

**The test.** `an_added_key_shares_idempotency_keys_only_with_the_application_that_it_names`.

**What it cost.** A field of the coordinator's state, so the cure waits for cluster version 9.
