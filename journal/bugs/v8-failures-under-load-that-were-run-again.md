# Failures under load that were run again

An independent review listed failures whose causes were never proved. [Some were settled before.](v8-failures-that-were-seen-once.md) These ran on release builds of `dd2593c4` and `e0a5fac9`, without LTO, on four cores that compilers shared.

## `available` in the check of promises

`check.py --seed 8112 --speculate --part mishaps` had failed 56 times, nearly all around the evacuation. It was run twice more, and each failure was set beside what else was under way.

| | First run | Second run |
| --- | --: | --: |
| Requests that were judged | 84,614 | 73,943 |
| Failed with a `timeout` of 2 s, inside a bulk of 10 MB that took 2.4 to 5 s | 23 | 0 |
| Writes by a query, of ten or so pages in turn, that outlasted 10 s | 4 | 2 |
| Others, not traced | 1 | 0 |
| Of all those, during the evacuation | 11 | 0 |

**The evacuation is not the cause.** The failures came while the cluster was short of cores, whatever the fault. In the first run builds began just as the evacuation did. The median write went from 50 to about 180 ms, and stayed there long after it.
In the second, the processes were sampled twice a second. Both failures came while the six nodes had 1.4 cores between them, and the median write took 209 ms. During the evacuation they had 2.2 to 2.5, and it took 60 to 83 ms. No sync took over 53 ms.

A bulk of 10 MB is one epoch, for which [later writes wait](e6-a-bulk-holds-up-other-writes.md). While one was under way, the nodes mostly used 3 to 7 seconds of a core, and sent about 40 MB through the check's one slow link.
That is open, with `huge_bulk_holds_up_other_writes.py`. The record of the 56 is gone. Seeds 582348 and 232493, which failed alike on crowded cores, were not run again.

## A slow start after a power cut

Recovery of all nodes had been seen to take 15 to 48 s. One cause was [members that undid each other's claims](v9-what-tenures-broke.md), for 7 to 47 s, which is fixed. The other is replay. Three nodes were killed under each of these loads, and started at once:

| For 22 s before | The load's CPU time | The coordinator is back after | A write succeeds after | CPU time until then |
| --- | --: | --: | --: | --: |
| Bulks of text, as fast as they went | 61 s | 0.6 s | 5.6 s | 14 s |
| Updates by a costly script, likewise | 63 s | 0.6 s | 17.6 s | 42 s |

An idle cluster took 0.8 s. A replica applies again all that came after its checkpoint, and begins one only when a memtable is full or about 20 s old. Writes that cost much and store little fill none, so a busy cluster has to repeat about that much work, and longer if it has fewer cores then.
More checkpoints would cost every cluster more merges, and nothing promises a time, so that is left.

## Many indexes and slow syncs

This is reproduced, and open. With 300 indexes and syncs of 20 ms, `many_indexes_and_slow_syncs_hold_the_watermark.py` had writes wait for 4.9 s, and seven timed out.
A flush syncs two files for each index in turn, which is 12 s here, and an epoch that finds no room waits for the flush to end. With only the segments' files synced at full speed, the slowest write took 0.8 s, and none failed.

So a flush should sync its files together. That was tried only by this control. The threads that a job can borrow also apply epochs and must not wait for the disk, so it takes a new call of the platform, with a simulated twin.

## A frozen term node beside busy ones

Two replicas have two thirds of the capacity of three, so machines that were 60% busy are 90% busy, and the busiest more. The simulation shows the same at a small size. Its three replicas begin to refuse when a step takes between 8 and 9 ms.

| A step takes, ms | 4 | 5 | 6 | 7 | 8 |
| --- | --: | --: | --: | --: | --: |
| Of 3,800 searches beside a frozen node, refused | 0 | 0 | 18 | 271 | 522 |

So refusals begin at two thirds of the capacity, and routing has nothing left to gain there. The only cure that was found is to refuse searches before the fault as well, which is worse. The test `nor_do_busier_ones` is expected to fail. The run at 400 million listings needs other machines.

## Stalls while a member is out

A fresh read needs two members, so with one out it waits for each of the others. `a_read_waits_for_no_stall_of_a_member_while_another_is_out` waits 401 ms for a stall of 400, and is expected to fail.
[Two cures were weighed,](../request-path/stalling-machines.md#what-is-left) of which one gives unconfirmed epochs and the other needs a new protocol.

## A rebuild at the peak

In `replica_rebuilt_at_the_peak_never_catches_up.py`, each node has one core, and eight clients send bulks without a pause. A node with an empty disk served after 15 s, and no bulk failed. So that suspicion did not come true at this size.

## Data that does not fit in memory

[The run that failed](../storage/when-memory-is-short.md#when-it-is-far-short) gave three nodes budgets of 12 GB where there were 4.6, which explains the kernel's kill.
Now three nodes had 200,000 listings, and half of their segments' pages were pushed out each second, so that 36% stayed mapped. Another cluster shared their cores.
Of 200 searches a second, 0.4% got a 429, and their p99 was 1.3 s. No edit failed, no node ended, and all 300 answers that were compared were exact. The slowness is a [known issue](../../docs/open-bugs.md).
`evicted_segments_hold_up_searches.py` shows it: 96 of 1,500 searches missed their 50 ms, and none in its control. No cure was tried beyond those of the first run, since it would be work on speed.

## Streams of bulks

In `streams_of_bulks_hold_up_edits.py`, 18 of 150 small edits took over 250 ms beside eight streams, and the slowest 540. Without them the slowest took 50. The cause is [the one order of writes](e6-a-bulk-holds-up-other-writes.md), and it is open.

## What did not come back

| The failure | What was run | The outcome |
| --- | --- | --- |
| Rows of the fault table failed on shared cores, and `clocks`, `rot-leader`, `freeze-leader`, `slow-leader` and `corrupt-disk` each missed a limit once. | `faults --seed 31 --nodes 6 --listings 100000 --rate 500 --bits 50`, with those five, `freeze`, `kill` and `cut-zone` | All eight passed, `clocks` barely, with a p99 of 50 ms. That is a tenth of the usual listings, so it says little of the time after a large load. |
| Writes paused for 748 ms while a follower's zone was cut off, on separate machines. | `cut-zone`, as above | They paused for 111 ms. Those machines' links [were later seen](../../results/separate-machines.md) to fall silent for up to a second. |
| Connections were reset after power cuts. | Nothing, since that needs machines. | Those were idle connections from before the power cut, which the witness has since learnt to drop. |
| `recovers` failed with seeds 8111 and 6211. | `check.py --seed 8111 --part changes` | Every check held, in 113,545 requests. The changes had ended within 37 s of the last fault. Seed 6211 held too, on `42bc6d1b`, in 176,464 requests. |
| A node had vanished before the first input of `by_hand/run`, and a machine during a large run. | The first minute of that program, and the three checks of promises | No node ended by itself. Neither old log was kept, so their causes cannot be found. |

Edits that [once took seconds on a quiet host](../overload/a-large-epochs-timeline.md#with-all-of-the-changes) were not tried again, since that takes 32 quiet cores. Five later runs on calm hosts had a p99 of 179 to 325 ms.
