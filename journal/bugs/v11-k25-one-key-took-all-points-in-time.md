# K25: One key could take all points in time

**How it showed.** A review of [the shares of a gateway](../operations/sharing-a-gateway.md) left it. A `read` key that forgot to close its scrolls shut all other clients out of scrolls and writes by a query.

**The cause.** Shares went by application, and `default` had none. Yet all keys that `epochal secrets` makes belong to that one.

**The fix.** From cluster version 11, a pin of that application names its API key, which has a share by the same rule: two thirds of what the others leave. It may also use the last 20.
An `admin` key has no share, since it can close all pins in any case. Nor has a cluster without keys. To give `default` one share for all of its keys would have left its readers free to shut out its writers.

**The test.** `one_key_of_the_default_application_cannot_take_all_the_points_in_time`.

**What it cost.** A field in two proposals and in the catalog. One such key can have 200 open, where it had 300.

**What is left.** A `write` key for all indexes can still take all the room for indexes and mappings, and keys have no quota of CPU.
