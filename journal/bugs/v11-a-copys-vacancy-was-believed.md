# A copy's vacancy was believed

[The last fix](v11-a-copys-member-made-a-majority-with-a-returning-one.md) left this open, with a story that was expected to fail. The seat of c1 is vacant, and the cluster is copied. The copy vacates b1's seat. Then a1 gets its directory from the copy,
b1 is down, and c1 returns. a1 and c1 served the copy's history, and an acknowledged index was gone. K35 is its twin at cluster version 9, where no stamp tells: all restart, the copy's log wins, and the cluster needs a salvage.

## The cause

Only a stamp gave a copy's log away, and c1 has been away since the copying, so the copy has its stamp.

## The fix

A copy's members are new processes. So its ballot has a tenure for c1's seat that c1's disk knows nothing of (`consensus/recovery/strangers.rs`). That takes no stamp, no address and no new message.

| What a member that may have a copy's disk finds | What it does |
| --- | --- |
| One log has the third seat vacant, and has worked with another process than the other survivor's disk knows of. That disk lacks the vacancy, or the log's term, or has other entries. | Both wait for the third, in vetting and in recovery. A log counts as before if its member takes part, or has a stamp that a peer knows. |
| Its log is strange in that way to both other disks, or to one whose member has applied what it lacks | It shows its log to nobody. One older disk cannot look so. |
| Its ballot has the very tenures of both peers | Its log is no copy's, so it no longer sets that aside. |

`vetting.rs` now has copies that were made at any entry, with any vacancy, peers that restart or take no part, ballots, and the three rules of the last fix.
It holds with two restarts, two claims and four entries, in about 5 million states with stamps and 4 million without. Within those bounds the tenures make the first of the three rules needless. Wider ones were not run to their end.

## What the model found in the drafts

| Draft | What broke it |
| --- | --- |
| The rule in the recovery alone | A voter that was only frozen wakes, and answers a recovery that chooses the copy's log. |
| The rule in vetting alone | The voter dies once both have been vetted. |
| Only a log that is strictly better can be strange | The copy's log ends at the very position of the original's. |
| A log is strange only by a later term | A log that is set aside spreads its term. |
| A suspension on the other disk bears the vacancy out | That disk has stood there since the copying, and has voted in the original since. |
| Any log that may do harm is set aside | A sound member drops the uncommitted entries by which the copy's log had been judged harmless. |

Addresses were the first idea. They tell nothing if the copy had the same ones, as in another namespace.

The tests are the last three stories of `testing/sim/tests/addresses/vetting.rs`, and `the_cluster_comes_back_once_such_a_disk_is_gone`, which was expected to fail.

## New seeds

With this fix, the marks of K1 and the patience of R9, 300 seeds were run from each of 912000000, 4012000000, 6012000000 and 7012000000. One failed, and lost nothing.
4012000237 is K34: a member with a damaged log had moved beside a vacant seat. The simulation's operator moved it once, to another new address, and did not find the advice again at a gateway that still had the former seed.

## What it costs

Beside a vacant seat, if both survivors restart and one has a disk from before its last start, they wait for the third. That is just what the copy looks like, so no rule could do both. An empty disk in its place ends the wait.

## What is left

An independent test played the story with an empty disk at c1, and a copy at the same addresses (`copys_vacancy_is_believed_by_an_empty_member.py`). The copy's history wins. That is two disks out of place, and an empty one has no tenure to compare.
To wait there would stop every cluster whose two survivors restart while one has lost its disk. The status no longer advises an empty disk unless no directory has been in a copy.

At version 9, a copy's log can still win if one of the three members never ran in the copy, or if the original has seen as late a term. To wait there would stop a cluster for one older disk with all three running.
