# A17: a rolled back coordinator was silent

**How it showed.** With one member wiped, another put back to an older copy and the third behind, the coordinator gave the same epochs out again.
Gateways acknowledged them at once, and replicas mixed the two histories. See `testing/reproducers/consensus/rolled_back_coordinator_is_silent.py`. That is one lost
disk more than the promises allow, but other nodes knew better.

**The cause.** Nobody compared the coordinator's last epoch with those that the other nodes had seen.

**The fix.** Reports and rounds already carry those epochs, so each member keeps the highest. A leader seals nothing while that is beyond its log. A
member that has restarted gives no watermark until its log has reached what it heard of meanwhile. Its leader is then `failed`, and says that the
cure is `salvage`. A gateway also refuses a verdict whose epoch was confirmed before its batch was made. Since nothing is sealed, the evidence
stays on the replicas' disks through any restart.
A new replica set is at its origin before that is sealed, so such a report proves nothing; a first draft stalled every repartitioning that way.

It is still not noticed if no node that is left has seen the lost epochs.

**The test.** `a_coordinator_that_has_lost_epochs_which_other_nodes_have_seen_stops_and_says_so`, in `testing/sim/tests/identity.rs`, with the other
nodes running on and with them restarted. It fails with the check taken out. The reproducer holds.

**What it cost.** A member that is cut off from the leader just after it has restarted gives no watermark until it hears the log again. No message or
format changes.

## Attacked

Two more ways were found, and each has a story that failed first.

- **A few lost epochs were sealed again** while the data nodes were still down, and nothing showed afterwards. A leader that has restarted now seals
  nothing until the watermark is back, or has reached the end of its log. That takes reports from a majority of every set, and any such majority has
  seen each acknowledged epoch. The story is `a_few_lost_epochs_are_not_sealed_again_before_the_replicas_have_reported`. The first seal after a restart
  waits for the epochs that were under way. A leader that heard no replica itself could still get that watermark from a follower: see [E15](e15-nameless-directories-and-epochs-sealed-again.md).
- **A leader that had only been frozen** stopped, but did not say why, since only one that had restarted looked. Any leader now says so once it has
  led for three seconds from a log that stands behind what others have seen. So one that is new, or was just deposed, cannot call for `salvage`
  by mistake either. The story is `a_leader_that_never_restarted_says_so_too`.

Reading found no way for `seen_by` to stop a sound cluster: a replica logs only committed epochs, an added set's origin is passed over, and a cluster
that is restored or salvaged has another name, so it hears no report of the old one.

The wait before the first seal was read again for one zone down, a poison epoch and a new set, not run: it needs no report that the watermark does not need too.

## A gateway vouched for the short log

**How it showed.** The reproducer failed once in 14 runs, on a debug build of `542500f` while seven other scripts ran. A gateway that had shown epoch 75 acknowledged one write at epoch 23, and answered 404 for the 50 lost documents.
All three members then said that they had failed. `b2e1ba4` held in eleven runs, but has the same code.

**The cause.** The argument above says that a watermark which is back takes reports from a majority of every set. It does not, since every gateway tells the members the watermark of its last round.
A gateway that only writes makes a round every 400 ms, so it can still hold epoch 22 when it has acknowledged 75. If the short log ends just there, and the gateway reaches the restarted members before the replicas do, they
have their watermark back. The leader seals epoch 23, and the replicas' reports of 75 then count for it. This was found by reading, and a story in the simulation then failed.

**The fix** has two parts, in `coordinator/server/ledger.rs`.

- A restarted member has its watermark back only once the replicas' own reports bear out the epoch at which it registered, or the watermark has passed that epoch.
- A member raises the watermark by its own count only while no node is beyond its log. So a member that never restarted cannot confirm an epoch of another history either.

Having the gateway remember the epochs that it acknowledged would have cured only the gateway that had sent the lost writes.

**The tests** are `a_gateways_old_watermark_does_not_vouch_for_a_short_log`, which failed first, and `an_epoch_is_not_announced_on_the_reports_of_replicas_that_are_beyond_the_log`.

**What it cost.** A member that restarts, leads before any further epoch is confirmed, and cannot hear a majority of some set, seals nothing until it does. No message or format changes.

## Early reports counted, and proved nothing

**We took that for the whole cause, and the reproducer failed again,** in one run of twelve. A log of every report then showed the rest. Reports of epoch 75 reach a restarted member before it has applied its log. Without a
roster it could not tell them from those of a new set, so it took them for no evidence, but it kept them for the count. The replicas say nothing more for 500 ms, and by then epoch 23 was confirmed. Nearly always a gateway
had told of a later watermark, which hid this.

**The fix.** A member keeps what each set claims until its roster has that set, and weighs the claims before it counts (`coordinator/server/quorum.rs`).

**The test.** With only four writes lost, no gateway makes a round in time. That is `rolled_back_coordinator_outruns_reports.py`. It failed in 13 runs of 24 with the first fix alone, and in none of 48 with both.
A story for the simulation passed without the fix too, for a reason that was not found, and was not kept.

## A leader that the replicas could not reach

The cost above stopped all writes in seed 164 of the simulation. The leader restarted while most nodes' names for it led to another machine. It was elected again by the one member that reached it, and never heard a majority of reports.
Such a leader now steps down after 0.6 to 1.2 s, if another member has a watermark within its log (`coordinator/server/stepping_down.rs`). To borrow that member's reports would have weakened the proof, since those may be old.
