# A promotion forgot the versions of deleted documents

**Who found it.** An independent test of followers.

**How it showed.** After a `lossless` promotion, a late external version brought a document back: once after a new load, and once with a `gc_deletes` of an hour.

**The cause.** A snapshot had no such versions. The guard looked only when the order was given, went by wall clocks, and always waited for ten minutes.

**The fix.** [Snapshots hold them](v10-a-snapshot-forgot-its-deletes.md), from cluster version 11 on. That work had been written as if version 10 were not released, and would have refused every source of 0.10, the cursors of its followers and `forget_deletes`.
A follower of an older snapshot keeps a guard. It goes by the source's log time and the longest `gc_deletes`, and the job checks it before the claim and before the promotion.

**The tests.** `promotion_after_a_reload_revives_a_deleted_document.py`, `promotion_forgets_deletes_that_gc_deletes_keeps.py`, `snapshots::deletes`, and `source_of_the_last_release_is_not_followed.py` with the real 0.10.

**What it costs.** See the earlier entry. A forced promotion from a snapshot of version 10 still has no guard, since it must not wait.
