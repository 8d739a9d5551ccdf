# `filter_path` sorted the members of objects

**Who found it.** An independent test of clients.

**How it showed.** Keyed buckets came with 100-200 before 50-100: `testing/reproducers/clients/filter_path_reorders_keyed_buckets.py`.

**The cause.** An object was read into a sorted map.

**The fix.** Its members are read in their order.

**The test.** `filter_path_keeps_the_order_of_keyed_buckets`.

**What it cost.** Nothing.
