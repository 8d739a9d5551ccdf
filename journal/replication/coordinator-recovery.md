# Recovering a coordinator replica whose disk cannot be trusted

> **In short.** After every start, a member of the coordinator hears from both of its peers, twice, and adopts the best log before it takes part.
>
> **Since then.** [Two empty disks](../repair/two-lost-disks.md) stop the cluster, where at first they adopted the third.

**Problem.** An older copy of a disk passes every checksum. Its replica has forgotten votes and acknowledgements, and
can help a deposed leader overwrite a committed entry. So after every start a replica hears from both peers before it
takes part, adopts the highest term and the best log, and counts that term's vote as spent.

**Options** (reasoned about, not built):

- *One round of questions.* Not enough once a leader replicates in parallel with its own sync. A wiped follower asks the
  other follower, which does not have entry E yet. The leader then commits E on that follower's word and on the wiped
  one's old word, loses power before its own sync, and answers without E. E is left on one disk though all seem well.
- *One round, and a leader that commits only what it has synced.* Sound, but the leader's slow sync stalls every write.
- *Two rounds*, the choice. A **fence** makes each peer forget what our earlier incarnations said. A **survey** then sees all
  that was decided with their help. The reply to a call made in this incarnation serves as the nonce's answer.

To drop an earlier incarnation's messages, the first idea was to name each incarnation by a random number and have peers accept only
the latest. But a frozen peer can read the fences of two incarnations in the wrong order, and would shut out the living one for
good. So the *receiver* issues a ticket, renews it at each fence, and tells it to whoever shows a wrong one.

The adopted log is saved as one atomically replaced file. Appending it piece by piece could leave, after a crash, a log
worse than the one that the replica started with.

**Evidence.** Each safeguard was removed by hand, and the `trap_1_*` tests and the fault loop (30 seeds) were run:

| Removed | Fails |
| --- | --- |
| All recovery, unless the disk is empty | `trap_1_a_rolled_back_replica_does_not_help_a_deposed_leader` (two replicas applied different commands), `all_three_restart_at_once…`, the fault loop |
| Adopting the best log | `trap_1_a_wiped_replica_does_not_elect_one_that_lacks_a_command`, `all_three_restart_at_once…`, the fault loop |
| The fence | `trap_1_a_leader_forgets_what_a_restarted_replica_acknowledged` only: the fault loop does not find it |

With all in place the fault loop passed seeds 0 to 1999, in which 5.6 million commands were acknowledged. No test
isolates the tickets or the spent vote; those rest on the argument in `recovery.rs` and `links.rs`.

**Costs.** A replica cannot start while a peer is down, unless an operator gives `--without-seed`. Every start rewrites
the image, and copies a peer's if that is ahead. A lone replica cannot tell that its disk was rolled back.
