# An epoch that cannot be applied

> **In short.** If an epoch cannot be applied, writes stop but reads and backups go on at the epoch before, once the disks prove that no client has seen
> the bad one.

## The problem

Applying an epoch is meant never to fail, and [a budget](../overload/bounding-an-epoch.md) now removes the ways that were known. But a bug can
remain, and a sealed epoch is replayed by all three replicas at every start. The review that found the first such epoch also
found what followed: after a restart no search was answered, no backup could be made, and nothing said why.

Three separate things stood in the way:

1. An error passed for a failing disk, so the node began a new incarnation every second. A panic ended the replica's task in silence.
2. A replica answers only once it holds all that was sealed when it started, and a member of the coordinator gives out no watermark
   until that has got as far. Both rules make up for what a restart forgets, and neither could ever be met.
3. A backup opens a pin, which takes an epoch.

## Options

These were weighed by argument. Only the last was built.

| Option | Why not |
| --- | --- |
| Skip the epoch, or fail its items | A death for want of memory is not the same on every replica. One might apply what the others skip, and other partitions have applied their part of the same bulk. |
| Serve the epoch before, once two replicas say that they are stuck | Wrong. They may have applied it before the restart, and fail now because of an upgrade or less memory. Acknowledged writes would vanish from fresh reads. |
| Have each replica sync what it has reported | One more sync for every epoch, for something that should never happen. |
| A flag with which the operator vouches for an epoch | The operator does not know the last watermark either, and a wrong number breaks a promise in silence. |
| **Prove from what is on disk that no client has seen the epoch** | Chosen. |

## The proof

The watermark reaches an epoch only when two replicas of every set have reported it, and a replica reports only what is in its log.
One disk may have been lost or rolled back. So if all three replicas of *any one* set have never had the epoch, it was never visible.

For a partition's poison that costs nothing: the groups never got its feed, so their logs end before it. A group, though, logs a record
while it applies it, so its log proves nothing. It therefore saves a small file, `unapplied`, when a new record fails, and before it
tries one of 16 MB or more, which might kill it. The file goes before the epoch is reported.

Each report carries this bound. A member that has the proof lowers what it waits for, and tells the replicas to do so too.

A second reader found that the proof could be out of date. A member kept each replica's last report, however old. If it stopped hearing from the set, and
the set then got past the epoch, it went on telling every replica that restarted that the epoch before was enough. One with an old disk would then count, and show as
serving, without the writes that it had lost. No answer would be wrong, but the next lost disk could take those writes along.

So a receipt now says how many registrations the member has applied, and the next report echoes that. Only reports that know of the latest are evidence, and an incarnation that the
member has not yet applied is told nothing. Forgetting old reports after some seconds would have been simpler, but would rest on clocks. The price is that each restart of any node
puts the proof off by two rounds of reports. `testing/spec/src/standstill.rs` checks the rule in 218,643 states, and shows the old history as
`a_member_that_no_longer_hears_the_set_believes_in_a_standstill_that_is_over`. The model has no moves.

## Counting deaths

A process that is killed leaves no note, so the note has to come first. Writing one for each epoch would cost every write something. But
sealing stops six epochs ahead of the watermark, so the culprit is always among the last few of a start. Only those are marked, by an
empty file that is not synced, since it need only outlive the process. A node applies them one replica at a time, so that the right one is
blamed. Two files for one epoch stop the third try.

## The backup

While the watermark stands, so does the horizon, and nothing is collected. So such a backup needs no pin. Its pages are ordinary fresh
reads that fail if the epoch is no longer the one that it began with. A stall for any other reason does not use this, since it may end at any moment.

## What was checked, and what is left

The simulation has a fail point for an error, a panic or a death at a chosen epoch. If the proof is taken out of `standstill.rs`,
`an_acknowledged_epoch_that_cannot_be_replayed_is_never_hidden` fails. With real processes, a build was made that panics or aborts on one id.
In both cases the status named the epoch, a search counted all 5,000 documents and a backup passed `--check`, before and after all nodes were
killed. That run also showed that `cluster up` would have waited ten minutes for such a cluster; it now gives the reason at once.

- The proof needs all three replicas of some set to be up.
- A group that dies of a record under 16 MB leaves no proof, so reads wait. No test has a group die of a larger one.
- A record that is applied but too large to be sent is not noticed as poison. Only the budget guards against that.
