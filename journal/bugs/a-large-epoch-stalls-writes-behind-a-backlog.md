# A large epoch stalls writes behind a backlog of flushes

It cost time, and no write or answer.

## How it showed

Found by the simulation. Seed 3000450344 of `8964f84d` had a write that was not served in 5 s, with only c0 out of action. The watermark stood at 1912 from 120 s on, held by partition 8 and by those that it was filling.

## The cause

It is what is left of [C7](c7-applying-waited-for-a-whole-backlog.md) and [E4](e4-one-large-write-left-small-ones-waiting-for-a-flush.md). While a store has a backlog, `Store::room` waits until flushes have written twice
the bytes that were applied. Nothing bounds that wait but the backlog itself, so it grows with the size of the epoch before.

Restarts had held the horizon back for a hundred seconds. When it jumped, each replica of partition 8 had over 450 memtables to flush, which the simulation had shrunk to under 1 KB. Epochs 1892 and 1912 then added 42 KB each.

| Time | On b0, which had restarted at 118.7 s |
| --- | --- |
| Until 123.1 s | It replays its log from epoch 674, and so builds the backlog up again. |
| 124.1 s | It applies 1892 to 1895. The last epochs before a restart are tried one at a time in case they are poison, and skip one of the two waits for room. |
| 124.2 s | It has reached 1895, which it owed, and says that it serves. |
| Until 127.6 s | Epoch 1896 waits 3.5 s, for 141 flushes, to make up for 1892. |
| From 128.7 s | Epoch 1913 waits likewise, for 1912. With c0 out, so does the watermark. |

The restart only made it longer: a0 and c0 had waited over 2 s after 1892 too. The repartitioning, b0's damaged file and c0's wrong seeds have no part in the wait.

The check is right to count b0 as in action. It had no fault, it said that it served, and it was 20 epochs behind where the status allows 100.

## What was tried

Each change to the seed's run began only at the epoch that is named, so that all before stayed the same.

| Change | The seed | The story | Why it was not kept |
| --- | --- | --- | --- |
| No wait for room, from 1896 | Passes | Passes | It only shows the cause. Nothing would bound the memtables. |
| No more than four memtables are to be made up for, from 1892 | Passes | Passes | Each epoch of over eight memtables would add more than is flushed for it, so a run of them would grow the backlog without bound. |

Not tried: to flush many waiting memtables as one, with one commit. That would shorten the wait and keep the bound, but it changes what a checkpoint and its pins are made from.

## The test

`a_small_write_is_served_after_a_large_one_though_flushes_are_far_behind`, in `testing/sim/tests/backlog.rs`, failed before the fix. With every node in action and a backlog of some 600 memtables, one write adds nearly 300, and the next epoch waited for 10 s.

It has not been shown on real processes. Their memtables are thousands of times as large, so an epoch is far fewer of them. And E4's fix lets small records pass there for a quarter of a memtable, while in these runs hardly any record counts as small.

## The fix

A *little* record no longer waits for what a large one owes. It is one of up to a quarter of a memtable, or 24 KB, and waits only for what has been applied without room, which flushes now make up for first.
All of it still counts against the next large record, so a backlog shrinks as before.

Three things had kept E4's fix from doing that. It covered only records of 24 KB, which a busy cluster's are not. Any record that was not applied on the worker waited a second time, in full.
And once the little ones had used their quarter, they waited for the whole debt.

The price is that a little record of over 24 KB may turn out to add much, so a backlog can be one epoch larger than before.
