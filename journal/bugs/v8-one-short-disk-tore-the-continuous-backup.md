# One short disk tore the continuous backup

**How it showed.** An independent test of the operator's tools found it with `testing/reproducers/backups/one_short_disk_tears_the_continuous_backup.py`. While one node of three was short of space, the continuous backup got gaps, although its store was sound. The reference said that changes go sooner then, and the guide that one such node changes nothing.

**The cause.** On a tight disk, change logs gave way like the logs that are kept only for a slow peer. But a volume is dropped on all replicas, and even the newest was.

**The fix.** From cluster version 9, that rule spares what a job has yet to read. Change logs still take at most half as much as a disk has free. To drop them only once two nodes are short would have refused writes first.

**The test** is `one_disk_that_is_short_of_space_tears_no_gap`.

**The cost.** A flag in a proposal. A switch now tells every ten seconds how far it has read, as a backup does. While a store is away, two tight disks refuse writes sooner than they did.
