# A continuous backup drew repartitioning out

**How it showed.** With seed 8111, the check of promises failed `recovers`: a repartitioning at its copy rate of 1 MB/s had not ended 65 s after it began. The first guess was only that the recorded changes were many.
There were three causes.

1. **Changes were kept for ten minutes after they had been saved,** though the backup was their only reader. Each bulk of 10 MB added as much to what had to be sent.
2. **So were those of deleted indexes,** which no reader can even name. The check makes and deletes an index every few seconds.
3. **Every stride waited as if it had sent a megabyte.** A table of one row took a second, and each index has up to five volumes.

| Option | Why, or why not |
| --- | --- |
| Leave the volumes with the old partitions until they expire | The old partitions, with all of their documents, would stay for a whole retention, which may be a day |
| Exempt changes from the copy rate | The documents promise that rate to the operator |
| Compress the blocks or the parcels | It is a new stored format, and does nothing for many small tables |
| **Have the backup release what it has saved, and charge a stride for what it sends** | Nothing is sent that nobody will read. The disks are spared those ten minutes too |

A release is an effect of the step that keeps the cursor, every 10 s. It touches only logs that no setting and no other job follows. Two continuous backups therefore keep the whole retention, as before.
The changes of an index with `index.changes` still travel, in proportion to their bytes.

**What failed.** The open volume of a busy index always has a change that is not yet saved. At first a release had the writes of its own epoch begin a new volume. In the simulation, with seed 1, the busy
index kept its changes all the same, presumably as no release fell into an epoch with a write. A release now begins the volume itself, empty.

**Figures.** Six nodes grew to fifteen, from 4 partitions to 5 at 1 MB/s, under a continuous backup. 10 MB of documents had been written eight times, and 30 indexes of one document made, of which 20 were deleted.
That took 112 s before, on a crowded machine, and 10.9 s after, on a much quieter one. A first run after gave 4.4 s, but had failed to set the copy rate. The two changes were not timed apart. By arithmetic, the 41 small tables were 43 s of the 112, and the 80 MB were 20 s or more.
