# A reindex that follows live writes

**The problem.** Changing an analyzer or a type meant stopping the writers. The copy must have every write at the epoch in which the alias moves.

**The switch.**

| Option | For | Against |
| --- | --- | --- |
| Partitions write to both indexes | No pause at all | Fields must be discovered for two mappings, and a write could fit one and not the other, inside an apply that cannot fail |
| The state machine refuses writes while the copy catches up | Simple | Writes are refused, and a dead gateway leaves the index blocked |
| **The leader holds writes back for a few epochs, and the switch checks that it missed none** | Writes only wait. The hold is a timer on the leader, and no answer depends on it | One pause, of 0.4 s at most at the first try |

The job's own batches must go alone, or they would share a batch with the writes that wait for them. The switch is an effect of a step, in the same epoch as its cursor. Otherwise a runner that resumed
between the two would replay old changes over new writes.

**The scan has no pin.** A pin for hours would keep a second copy of all that is edited. Each step reads a fresh epoch, takes the changes first, and scans only documents from before the start. A reissued document
makes no change but moves to a higher seq, so each partition is scanned to its very end.

**Wrong guesses.**

- External versions seemed enough to order the copies. But a version begins again at 1 once its tombstone has expired, while the copy's tombstone is younger. A mirrored write therefore replaces whatever is there.
- The copies first got new `_epoch`s and `_seq_no`s. The referee reported 91,322 of 105,602 edited listings as lost, since it knows a write by its epoch, and a client's `if_seq_no` would have been refused. A mirrored
  row now keeps both, and the destination's seqs jump past the source's at the switch.
- `switch` was first a key of `_reindex`'s body. Rights go by the path, so a key for writes could have moved aliases and deleted an index. It is an endpoint of its own.

**Figures,** from `bench/scenarios/run reindex` on 6 nodes of a crowded machine, with the task's gateway killed once. The first switch succeeded in both runs, and no request failed from that node's recovery on.

| Listings | Build | Searches and edits a second | Time | Edits' p99, before and during | The referee |
| --: | --- | --- | --: | --- | --- |
| 1,000,000 | Release without LTO, before copies kept their epochs | 500 and 1,200 | 86 s | 61 and 126 ms | `broken`, as above, with one inexact count of 2,000 |
| 250,000 | The tests' | 200 and 480 | 48 s | 81 and 181 ms | `ok` |

The referee dates a write of unknown outcome by the `_epoch` that it reads back, which would explain the count. That was not proved, and three more runs by someone else, with the same seed and rate, did not repeat it:

| Listings | Copies keep their epochs | Searches compared | Inexact |
| --: | --- | --: | --: |
| 1,000,000 | Yes | 2,000 | 0 |
| 250,000 | Yes | All 43,711 | 0 |
| 250,000 | No | All 37,918 | 0 |

All three missed the limits on latency, on a machine with a load of about 150. The first two were of the tests' build.

It was run twice more at its own size and rates, on a release build of 23bd853a with six nodes on three cores: `NODES=6 RATE=500 SEED=6801 bench/scenarios/jobs reindex 1000000 --check 20000`,
and seed 6802 with all of its 152,166 searches compared. None was inexact, and both switches succeeded at once. So it has only been seen in a build that the referee could not date writes in, and that was never released.

## The scan's end recedes

[At ten million listings](../../results/jobs.md#the-live-reindex), the copy slowed from 22,500 to 12,900 listings a second. The likely cause is that a step read one page of each partition, however few of its documents still needed copying.
The scan must also pass all that has been edited since it began, to find the reissued documents among those, and edits keep moving that end. Now a step that has kept at most half of its first pages reads on, for up to 100 ms.

**The gain has not been shown.** At ten million the copy now slows from 24,600 to 16,000, and ends, but that is with a faster build and a ninth fewer edits. The runs below had 3 nodes of the tests' build on 4 cores of a machine whose load was 60 to 155, and the two builds differed in other commits too.

| Listings | Edits a second | Before | After |
| --: | --- | --- | --- |
| 200,000 | 8,000, for 45 s | 50 s | 51 s |
| 100,000 | 6,000 | Not done in 60 s, twice | Not done in 60 s, twice |
| 40,000, side by side | 4,000 | Still scanning after 40 s | The scan had ended, but not the task |

Where cores are that short, 100 ms is about one page. The cure would be for a partition to pass over the newer rows by their epochs, without reading their sources. That is not built.

A step adds 250 documents of each partition to an epoch, so with four partitions and epochs of 50 ms it copies about 20,000 a second, however many cores are idle. Wider steps have not been tried against the limits.
