# Clients that wait for the pause between epochs

> **In short.** The pause grew with the rate of requests, and so it capped clients that each wait for an answer. The leader now finds that out by trial, and then hardly pauses.
> Gateways then [keep their clients in step](#all-clients-in-every-epoch), which sold 1.6 times as much again in an experiment. **Twice [a warm OpenSearch's sales](#in-step-beside-opensearch) was wanted, and 1.3 times is reached.**

**The problem.** [32 buyers of one item](../features/scripts.md#updates) sold 2,300 a second in a cluster's first run, and 1,700 later. A pause that is proportional to the rate, and a rate that is 32 over the pause, meet at about that figure.
The first run was faster because the rate is smoothed over a second.

## Options

| Option | Outcome |
| --- | --- |
| Go by writes a second, and not by requests | Not built. Single edits that come at their own rate would get four times the epochs, for nothing. |
| End the pause once every regular gateway has proposed | Not built. Gateways leave just before the seal, so they would have to tell the two kinds of traffic apart themselves. |
| **Try both pauses, and keep the hasty one while it brings a fifth more requests** | Kept. Only requests of up to four writes on average count, so the main job's pace is as before. Single edits that come at their own rate spend 3% of the time in trials, and none once epochs take over 15 ms. |
| [No pause at all in haste](haste-without-a-pause.patch), since a timer is up to 1 ms late | 17 ms against 14 in the first, flawed form of the simulator's test. Not run on real nodes, and not kept. |

The simulator's figures are from `cargo test -p epochal-sim --test all pace::clients`, which has 12 partitions and so a long pause. A lone writer takes 12 ms there.

## On real nodes

One run on 32 quiet cores, in release without whole-program optimization. Its trials were half as long as they are now. `buyers.py` still had a thread for each buyer.

| Nodes | Sales a second, in three runs and a longer one | Epochs a second | Staging; sealing; from proposing an epoch to its watermark; a whole batch, ms at the median |
| --: | --- | --: | --- |
| 3 | 2,027; 2,187; 2,308; 2,423 | 520 | 0.8; 1.1; 3.6; 6.3 |
| 12 | 1,984; 2,224; 2,001; 2,224 | 272 | 0.7; 1.0; 3.5; 7.5 |

The client took 6.6 s of CPU in 6.4 s, so its one interpreter was the limit. **OpenSearch's 2,200 may have been that limit too.** Each buyer now has a process, and neither side has been measured with that on a quiet machine.
By the phases, three nodes should sell some 3,600 a second. The next wait to remove is the gateway's turn: it has one small batch under way until that is sealed, which took 3.9 ms.

## A wrong guess

That the simulator's usual requests would do for the test. They are small bulks, so haste came and went, and gained nothing. The trials were lengthened from 50 to 100 ms before that was understood, and were left so, since one of
a few epochs is skewed by where it ends.

## Beside OpenSearch

`8c96472a`, without whole-program optimization, alternated with OpenSearch 3.9.0 on 32 quiet cores, each with three copies. Each run had a new cluster, and repeated
`bench/scenarios/buyers.py URLS --stock 15000`. A figure is the median of its last four rounds. The stock always added up.

| Sales a second | Run 1 | Run 2 | Run 3 | p99, ms | Cold |
| --- | --: | --: | --: | --- | --- |
| Epochal, 3 nodes | 3,442 | 3,583 | 3,562 | 16 to 22 | 3,010 to 3,267 |
| OpenSearch, after 138,000 sales or more | 3,936 | 3,939 | 4,096 | 26 to 29 | 835 to 928 |

Twelve nodes sold 3,087, 3,270 and 2,744 a second in one cold round.

## All clients in every epoch

**The problem.** In haste an epoch held one gateway's batch, and three were under way at once. Each takes some 30 syncs and as many messages, so each step of a sale queued behind another epoch's.

[An experiment](haste-variants.patch) on `561f1393` tried the options in one call of the quiet machine: three nodes on one disk, 32 buyers, and two rounds of 9,000 sales each. The disk's speed wandered, and it was slower than in the table above.
OpenSearch was not run beside it.

| Option | Sales a second | In `/dev/shm` | With one partition and one group |
| --- | --- | --- | --- |
| As it was | 2,438; 2,657; 2,587; 2,785 | 4,670; 5,050 | 4,030; 3,927 |
| No pause and no timers | 2,554; 2,398 | | |
| Also, the gateway's turn ends once its batch is staged | 2,975; 2,553 | 5,652; 5,107 | 4,644; 4,332 |
| No pause, and only one or two epochs ahead of the watermark | 2,778 to 3,374 | | |
| No pause, and the leader waits for every recent gateway | 3,730; 4,284 | | |
| No pause, and a gateway waits for its answers and then for those clients | 3,677; 4,778 | | |
| **Both of the last two,** kept | 3,151 to 4,787, with a median of 4,400 in eight rounds | 6,500; 5,988 | 5,598; 4,035 |
| The same with 4 threads a node, and not 32 | 5,241; 5,268 | | |

The wrong guess was that of the section above: to shorten the gateway's turn only made more epochs.

| Median, ms | Staging | Sealing | From proposing an epoch to its watermark | A whole batch |
| --- | --: | --: | --: | --: |
| As it was | 0.85 | 1.4 | 4.4 | 7.6 |
| In step | 0.5 | 0.9 | 3.4 | 5.1 |
| One buyer alone | 0.5 | 0.8 | 3.0 | 4.0 |

**What is left.** A round takes 6.5 ms, and twice OpenSearch's rate would need 4. It has four syncs in a row: the staging, the seal, the partitions' logs and the groups'. Of those, the last two overlap in part. About 1.5 ms pass between an answer and the next batch.
Even without a disk the rate was only 6,500. One log for all of a node's replicas would help, as the last column suggests, but it is a new format.

**The code that was kept differs from the experiment's.** It applies only in haste, which the leader tells gateways of from cluster version 8 on. The hasty pause stays, since it ends before the answers come, and every wait has a bound.

## In step, beside OpenSearch

The release build of `fac70859` and then OpenSearch 3.9.0 had one run each on 32 quiet cores, [as above](#beside-opensearch): three nodes, three copies, and rounds of `buyers.py URLS --stock 15000`. The stock always added up.

| Sales a second | The first round | The last four | Their median | Their p99, ms |
| --- | --: | --- | --: | --- |
| Epochal, five rounds | 4,142 | 4,996; 5,235; 5,723; 5,260 | 5,248 | 20 to 21 |
| OpenSearch, fourteen rounds | 2,110 | 3,965; 3,994; 4,021; 4,060 | 4,008 | 25 to 27 |

That is 1.3 times OpenSearch's rate. This build is guided by a profile and `8c96472a` was not, so not all of the gain over that one is from keeping in step.
