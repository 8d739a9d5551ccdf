# A snapshot forgot its deletes, so a promoted follower revived documents

**How it showed.** An independent test deleted a document with the external version 9, began a follower, promoted it, and sent version 5. That was `created`, where the source gives a 409. A restore did the same, which the manual admitted.

**The cause.** The log has every delete, but a snapshot had only the living documents.

**The first try was a refusal.** A planned promotion had to wait until the follower was ten minutes past its snapshot, unless it gave `forget_deletes`. A second reading found five faults with that:

- It looked only when the order was given, and a follower may load anew after that.
- It knew nothing of `index.gc_deletes`, which may be days.
- It went by the source's wall clock.
- A forced promotion had no guard at all.
- Every story of a follower, the drill and the benchmark sent the flag, so only one test promoted a follower as a user would.

**The fix.** A snapshot scans as a live reindex does, which also gives the tombstones that have not expired. Each step keeps their ids and versions in its list. A restore and a follower write them as deletes, through the applier that the log's deletes already took.
An index without documents is no longer skipped, since it may have tombstones. The refusal and its flag are gone.

| Where to keep them | Verdict |
| --- | --- |
| As lines among a span's documents | Snapshots would share them. But the counts that check a snapshot are of documents, and a span's survivors are looked up as documents. |
| In objects of their own, named by a new field | A sweep by release 0.9, which may share the repository, would delete them. |
| In the list itself | Chosen. Sweeps, tallies and the look for lost objects already cover lists, and an older build ignores the field. |
| Nowhere: the follower replays the log from ten minutes before the snapshot | A new stream has no such log, and `gc_deletes` may exceed the retention. |

**What it costs.** Each snapshot saves its tombstones anew, and a sweep reads them with the lists. That is little for eleven minutes of deletes, and grows with `gc_deletes`. In one run of a debug build on four crowded cores, a snapshot of 200,000 tombstones took 1.1 s, and its restore 2.1 s. The restored index and a promoted follower each refused all 200,000 late writes. A `_cleanup` by release 0.9 deleted nothing of it.

**What is not carried.** A tombstone's expiry is in its own cluster's log time, so the copy begins its time again, by the index's present setting. It thus lasts longer than the original, unless `gc_deletes` has been lowered since. OpenSearch too applies a lower setting to earlier deletes.
The files of `epochal backup` and of a salvage still have no tombstones, and [the manual says so](../../docs/operations.md).

**Snapshots of earlier builds of version 10** restore as before. No follower begins a load from one, and one that has done so refuses a planned promotion.

**The tests.** The four stories of `snapshots::deletes` hold a follower or a restore to a model of a connector: each id's last version must be refused, and the next taken. They cover a planned and a forced promotion under faults and repartitioning, a new load after the order,
`gc_deletes` through two followers in a row, a snapshot whose parent is deleted, and an epoch of the log. All four fail if the load leaves the deletes out. `early_promotion_forgets_a_delete.py` no longer accepts a refusal.
