# Testing merges at each stage, limited keys, followers and codebooks

## The problem

Runs and slabs had been cut at every disk operation only in the simulator. Limited keys had met none of the new searches. No checker had reached a whole verdict on version 10, and `testing/all fixed` had never run its long scripts.
A follower, a codebook and a file of dead rows then landed within half an hour.

## The choices

| Question | Options | Chosen |
| --- | --- | --- |
| How to meet a stage of a real merge | Cuts at random times seldom hit a commit, which takes milliseconds. A switch in the server would test another program. Watching the folder comes too late. | A preloaded library holds one thread before the n-th operation after a slab, a header or rows are begun (`testing/shadow/stages.py`). The node serves on meanwhile, so pins and copies meet that stage too. |
| How to cut the power | `power_cuts.py` copies the image, which takes seconds. | ext4's shutdown without a flush, which is instant. An unsynced file must be lost each time. |
| What a limited key must see | A model of every search, or a second index | The shadow is asked through an alias with the same filter, and each hit must match that. |
| What a follower must answer | A point in time on the source seldom has a follower's epoch. | The record of acknowledged writes judges every answer. Whenever the writers pause, all that can be seen of both clusters is compared (`testing/succession`). |
| Whether a vector is lost | The shadow would choose other approximate neighbours. | Each vector must be its own nearest. With 16,000 vectors that showed nothing, since all ten cells were read, so it has 60,000. |

## What was found

| Kind | What | By | Now |
| --- | --- | --- | --- |
| Wrong answer | A fenced source answered as fresh while its successor took writes. | Reading the guide, and then `succession` | Fixed |
| Wrong answer | A `knn` as the filter of an aggregation inside a `nested` one counts nothing. | By hand | Fixed: it is refused |
| Wrong answer | A planned promotion forgets the versions of documents that were deleted before the follower's snapshot. | `succession` | Open. The guide admits it. A cure would put those versions in a snapshot. |
| Outage | An election beside a slow leader outlasted writes with a timeout of 2 s. | The check of promises | Open |
| Outage | A SIGKILL during a drain counted as a death by the epoch that was being replayed. After two, the node paused for 15 s, or copied its replica anew. | The check of promises | Fixed |
| Other | A follower that loaded again closed its points in time. | `succession` | Fixed |
| Other | A follower that had not been promoted told a retry that it was applied, while its reads still lacked that write. | `succession` | Fixed |
| Other | The gateway did not compile, since two changes had each been checked before the other landed. | A build | Fixed |

Three reproducers had gone wrong without anybody's noticing, since CI leaves them out:

- `cut_off_gateway_keeps_the_backup.py` cut off all three gateways, once they read their shared file of keys again.
- `guess_shows_an_older_mapping.py` made no guess, once nodes of one host no longer speculated.
- `salvage_panics_after_a_keyed_write.py` found a killed node's directory still locked. The rig had waited for the process's memory to go, and not for its last thread. That this thread was a starved merge is a guess.

## The runs

All were builds of the profile `perf`, on four cores of a machine whose load was 60 to 150. The data was in memory, so syncs cost nothing. [results/promises.md](../../results/promises.md) has the two checkers.

| Tool | Build | Seed | What was special | Judged | Verdict |
| --- | --- | --: | --- | --: | --- |
| `shadow` | `c619ccb6` | 8801 | `--stages` | | No verdict. The tool insisted on a pin, which is rightly refused while others press on space. |
| `shadow` | `c619ccb6` | 8802 | `--keys`, vectors, `hybrid`, a restore | 3,301 | Held |
| `shadow` | `c619ccb6` | 8803 | `--stages`, from `b6cd905b` | | No verdict. The tool restored a salvage without `--after-epoch`. |
| `shadow` | `346f0033` | 8804 | `--keys`, `index_prefixes`, regrouping, a restore | 2,749 | Held |
| `shadow` | `346f0033` | 8805 | `--stages`, from `b6cd905b`, with each of the ten upheavals | 3,503 | Held |
| `shadow` | `9722f7c6` | 8806 | Phrases with packed positions, from `b6cd905b` | 5,178 | Held |
| `shadow` | `25bff6c3` | 8807 | `--keys`, with overlapping batches and regrouping | 2,303 | Held |
| `shadow` | `90da9c4d`'s changes alone | 8808 | `--keys`, with the plans for several texts | 1,726 | Held |
| `shadow` | `2e86763c` | 8809 | `--stages`, from `b6cd905b`, with segments that are cut | 2,352 | Held |
| `succession` | The follower, before it landed | 8821, 8822 | | | No verdict. The tool retried a reindex that had stopped for good. Both lost a point in time. |
| `succession` | The same | 8823 | Two planned promotions and a forced one | 3,081 | **A lost point in time, and a 409 before the promotion.** The tool believed that 409, and so misjudged 32 answers. It also took three 500s of an absent store for errors. |
| `succession` | `25bff6c3` | 8824 | From `b6cd905b` | | No verdict. An upgraded source can be followed only from its next snapshot, as the guide says. |
| `succession` | `25bff6c3` | 8825 | From `b6cd905b`, with codebooks | 1,780 | **That 409, and fresh answers of a fenced source.** It lacked the fixes. |
| `succession` | `44a8e7bc` | 8826 | The same, with the fixes | 1,541 | **One version began anew after a delete,** which is the open bug. A frozen node of the source drew the promotion's pause out to 13.8 s. |
| `vectors_are_lost_in_a_retraining.py` | The codebook, before it landed | 8831, 8832 | 16,000 and 60,000 vectors | 1,132 and 1,101 | Held |
| `file_of_dead_rows_is_lost.py` | `9722f7c6` | | 2.3 million rows, and then 3 million with more deletes | | The first wrote no such file. The second held. |

Seed 8805 met 19 different stages, and each upheaval only a few of them. So that is a sample on real processes, and only the simulator tries every operation.

### The reproducers

| Which | Build | Held | The others |
| --- | --- | --- | --- |
| Those of over a minute, and the untimed | `1541d6b0` | 81 of 85 | One was the new one of the drain, before its fix. One lacked `helm`, and one a data file, with which it held later. `repartitioning_overruns_the_reserve.py` took no writes on its small disks after a load of 121 s. It held after one of 23 s, and the cause is not known. |
| The rest of `slow.txt` | `346f0033` | 174 of 179 | The three above, which hold once mended. One lacked `promtool`. `one_bad_link_keeps_a_seat_vacant.py` found that a member did not resume, which is the symptom of the outage that `ad45ce03` cures. |

**Left out:** the 70 slow scripts of `overload`, `regrouping` and `bad-input`, which are judged by the clock and need quiet cores; nine that need releases before 0.9; and the quick ones, which CI runs.
