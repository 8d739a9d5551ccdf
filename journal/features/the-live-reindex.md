
## The scan's end recedes

[At ten million listings](../../results/jobs.md#the-live-reindex), the copy slowed from 22,500 to 12,900 listings a second. The likely cause is that a step read one page of each partition, however few of its documents still needed copying.
The scan must also pass all that has been edited since it began, to find the reissued documents among those, and edits keep moving that end. Now a step that has kept at most half of its first pages reads on, for up to 100 ms.

**The gain has not been shown.** These runs had 3 nodes of the tests' build on 4 cores of a machine whose load was 60 to 155, and the two builds differed in other commits too.

| Listings | Edits a second | Before | After |
| --: | --- | --- | --- |
| 200,000 | 8,000, for 45 s | 50 s | 51 s |
| 100,000 | 6,000 | Not done in 60 s, twice | Not done in 60 s, twice |
| 40,000, side by side | 4,000 | Still scanning after 40 s | The scan had ended, but not the task |

Where cores are that short, 100 ms is about one page. The cure would be for a partition to pass over the newer rows by their epochs, without reading their sources. That is not built.

A step adds 250 documents of each partition to an epoch, so with four partitions and epochs of 50 ms it copies about 20,000 a second, however many cores are idle. Wider steps have not been tried against the limits.
