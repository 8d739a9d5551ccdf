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
