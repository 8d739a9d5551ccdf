# E2: the known limits, and how each was settled

Each entry of ["Known limits"](../../docs/limits.md#limits-of-the-design) was held against the README, the contract and [the list of promises](../../testing/promises/PROMISES.md), whose numbers these are.

| The limit | Promises | Settled as | Why, or where |
| --- | --- | --- | --- |
| An epoch that cannot be applied cannot be skipped | 1, 79, 82 | No promise is broken | It takes another bug to make one, and none is known. All three replicas are then out of action, and to skip the epoch could lose a write. `before_a_poison_epoch_reads_go_on_even_after_a_power_cut_and_a_fix_loses_nothing` |
| A huge or costly bulk holds the watermark | 83 | A bug | [E6](e6-a-bulk-holds-up-other-writes.md) |
| A node that catches up competes with searches | 65, 68 | No promise is broken | The promise is of pauses, and not of a p99, nor on cores that a host withholds. [The last runs of those rows](../repair/catching-up-gently.md#no-more-idle-scheduling) had 10 and 18 ms. |
| With far too few cores, answers are late and acknowledgements pause | 70, 83 | A bug | [E5](e5-a-flood-timed-writes-out.md). To refuse a stale read is what promise 5 of the README allows. |
| A gateway with a bulk of nearly 100 MB answered late | 70 | Fixed | [The cause](../overload/metering-requests.md#time), and [the run that passed](e3-the-witness-blamed-the-server-for-its-idle-connections.md) |
| Pins keep whole segments | 118 | No promise is broken | [E7](e7-limits-of-pins-and-stale-answers.md) |
| Only the scrub finds damage that nothing reads | 76, 129 | No promise is broken | [E2](e2-limits-of-damage-and-disks.md) |
| A member cannot start while a peer is down | 75, 127 | A bug, though the contract allows it | [C18](c18-a-restart-while-a-zone-is-down.md) |
| Floods overran the reserve, as did writes while a peer was down | 77, 132 | Fixed, and struck out | [C3](c3-floods-of-bulks-overran-the-reserve.md) |
| Another program can take the reserve | 65, 133 | No promise is broken | [E2](e2-limits-of-damage-and-disks.md) |
| Two members lose state, and one disk is an older copy | 3, 78 | Beyond the assumptions | [E2](e2-limits-of-damage-and-disks.md) |
| The first stale answer takes 300 ms | 32 | No promise is broken | [E7](e7-limits-of-pins-and-stale-answers.md) |
| Bad memory is not caught everywhere | 76, 131 | Fixed where a check can reach | [A16](a16-a-bit-in-a-memtable-spread.md), [E2](e2-a-replica-served-what-it-alone-had-derived.md) |
| Two replicas differ while the third is down | 65 | No promise is broken | [E2](e2-limits-of-damage-and-disks.md) |
| All three replicas are damaged | 130 | Beyond the assumptions | [E2](e2-limits-of-damage-and-disks.md) |
| One run paused writes for 748 ms | 68 | Not reproduced | Zone a was cut off, and a node of zone c heard no majority, on a network whose links were later seen to go silent. That is two zones, but it is not proven. [No such row has failed so since](../../results/separate-machines.md). |
| What is only simulated, or left out of the models | 8, 19, 123 | Gaps in the tests, and no behaviour | Deleted documents' versions now have `a_deleted_documents_version_lasts_ten_minutes_through_lost_disks_and_a_power_cut`, which passed at once. Raft has `random_faults_lose_nothing_and_reorder_nothing`, and two processes under one name `testing/reproducers/consensus/removed_node_ousts_its_successor.py`. |

Only the tests of C3 and of deleted versions were written for this table. The rest is from the files that it names, and from reading.
