# A deep template spoilt every snapshot

**How it showed.** [The random test of every kind of backup](../operations/testing-backups.md) found it with seed 117. With a template that was nested about 125 deep, each snapshot was a `SUCCESS`, and no index could be restored from it.

**The cause.** The list of templates was parsed as one value, which is two levels deeper than the request had been.

**The fix.** Each definition is parsed by itself, also in the log's history. The files were whole, so older snapshots restore too.

**The test.** `the_deepest_template_is_restored_from_a_snapshot_and_from_the_log`, and that seed.

**The cost.** None.
