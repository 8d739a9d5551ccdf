# A sweep hollowed what a rollback brought back

**How it showed.** [The simulation of all faults](../operations/testing-backups.md) found it in three of its first 200 seeds. A store was rolled back while a sweep or the retention was deleting. What they had deleted was listed again, and its restore failed for missing objects.

**The cause.** Those deletions were right when they were decided on, and reached the store after it had gone back. A listing believed every manifest, and every segment but the last.

**The options.**

| Option | Verdict |
| --- | --- |
| A sweep writes a file of its own, and looks for it before each deletion. | One deletion that is on its way is enough, and no store makes a deletion depend on another file. A full store would not take that file. |
| Objects are deleted only a day after their snapshot. | An image may be older than that. |
| A sweep notes afterwards what it has hit. | Its gateway may die first. |
| A listing reads every list and every segment. | A week has 600,000 segments. |
| A listing lists the objects, and compares sums. | Chosen. A store lists a thousand files with one call. |

**The fix.** A manifest has a *tally* of the objects that it has added, which is a sum of hashes of their paths, and names its parent. It is whole if its folder has that tally and its parent is whole. Only the lists of the others are read,
which is usually one snapshot. Segments have running tallies, so the halving that finds a missing segment also finds one that lacks a file. A snapshot that lacks an object is `FAILED`, its epochs are not listed, and a restore takes another base.
A sweep looks at the roots again after each 128 deletions, and spares what has come back.

**The tests** are the first three of `crates/jobs/tests/snapshots/sweeps.rs`, and each failed before. Two of them take away each object in turn. The simulation used to avoid such rollbacks, and now aims half of its rollbacks at a deletion.

**The cost.** `_continuous`, and a restore that names no snapshot, list all objects and all files of changes, and keep a few dozen bytes for each meanwhile. A listing of snapshots lists their objects, unless it has `verbose=false`.
None of that was timed on a large store. Manifests and segments have one more field, which earlier releases pass over.

**Its limits.** A deletion that is held up for long can also hit an object that a new snapshot has taken over from one that came back. That snapshot is then listed as `FAILED`, although it had succeeded. Only sharing nothing would prevent it.
Segments share their definitions, so no tally has those, and before the last 4,000 segments one that was in force only briefly can be overlooked. What earlier releases wrote has no tallies, and is read through only up to 4,000 lists or segments.
