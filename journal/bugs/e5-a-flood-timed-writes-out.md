# E5: A flood timed writes out, where a 429 was due

## How it showed

With 200 writers of 60 to 600 KB and `--memory 768M`, 427 writes got a 503 or 504 after their whole timeout: `testing/reproducers/overload/overload_times_writes_out.py`.

## The cause

Partitions stage only as fast as their memory allows. A gateway could not tell their refusals from those of replicas that are out of action, and asked again until the deadline.

## The fix

A replica says that it has no room. A request whose batch has been told so is withdrawn with a 429, once it has less than 2 s left, or half of its timeout if that is less, unless it is proposed by then.
Until then it waits as before, so a load that is only paced gets no more refusals. A batch that nobody waits for any more is dropped.

One replica's word counts only if the others have made no majority in 100 ms. Why they have not makes no difference.

A 429 must mean that the write is never applied. So a request and its batch race for a claim (`gateway/write/claim.rs`). The batch holds it for just as long as one of its proposals could be sealed.

## The test

In `testing/sim/tests/fairness.rs`, `writes_that_a_partition_has_no_room_for_are_refused_and_leave_no_trace`, `writes_that_a_partition_has_no_room_for_are_refused_while_a_replica_is_out`,
`a_flood_gets_429s_while_a_replica_is_silent` and `a_flood_gets_429s_while_batches_are_turned_away_for_new_rules` each got a 503 without their part of the fix. The reproducer holds.

## What it cost

A write that would have got in during its last 2 s may now be refused. One that has found no room gets a 429 even if a majority is then lost, where it got a 503.
No format has changed: the refusal is a `Busy` for ever, which a gateway of the previous build takes as any other.

## Attacked

After the first two fixes `witness --seed 1 --overload` [still failed](../../results/fault-results.md#the-witness-again-after-the-last-rounds-fixes) on two cores: on 31 requests, and in another run on 8.
Those 8 were 503s, which began as a killed node came back. Three causes were found, and the first two were shown in the simulation.

- **A replica counted as out only if its gateway suspected it.** One that is catching up answers at once, that it is behind, and a frozen one is suspected only by a gateway that has something else to ask of it.
  With one of those, one full replica and one with room, nobody said that there was no room. Hence the 100 ms.
- **A batch that had once been proposed could never be refused,** though the coordinator had turned it away, for new rules or for a stager that had restarted or moved. If it then found no room, it timed out. It now gives its claims back.
- **Only a refusal in the last 2 s counted.** A slice that was turned away until just before, and then kept for a second by the throttle, was proposed with too little time left. An earlier one now counts too.

The witness then passed with `--overload` on two cores, in one run of seed 1 and one of seed 2.

No refused write was found to be applied. The stories `a_flood_gets_429s_…` compare the documents' versions with the number of successes, also while stagers restart, and so does the witness.

A write that is let in can still get a 504 on a machine that takes over 2 s for its epoch, which is [E6](e6-a-bulk-holds-up-other-writes.md).

**Then somebody else looked for a refused write that is applied,** and found none. A verdict on stagers comes only from a committed entry, after the past decisions have been looked through, so it holds for every copy of that proposal.
The simulation's checker would catch one, but 40 random runs never refused a write for want of room, and gave claims back 8 times.
Hence the story `no_write_of_a_flood_is_applied_twice_or_after_it_was_refused`: a flood, half of it with keys and a second try through another gateway, while proposals or their answers are held up and stagers and members restart, at versions 6 and 7.
Its two seeds gave claims back 75 times, and withdrew 947 writes, 10 of them after that. It fails if a proposal whose fate is unknown is answered with a 429.
