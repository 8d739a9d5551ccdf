# E22: a successor decided before both of its peers knew of it

**How it showed.** It was suspected after [A2](a2-recovery-from-a-replaced-machine.md), and the simulation then lost a write with one lost disk. The cluster is down, and c is dead. Its successor is put in the seeds,
and all three are started. Just then a is cut off, so b and the successor commit its registration between them, and acknowledge a write. Later b comes back with an empty or older disk and its old
seeds, while the successor is down and the old machine runs again. No log that b surveys knows of the successor. The three went on without the write, and said that they served.

**The cause.** Peers that are running learn of a successor from its registration, which they have both synced. Peers that are restarted learn of it from their seeds, and so it could take part before that.

**The fix.** A member with an empty disk looks at the log that it has recovered. If that has its seat at another address, it stays out until its registration is committed, and then recovers again.
So its two peers commit that alone, and whichever loses its disk later hears of the successor from the other. A member that is emptied at its own address starts as before.

**The test.** `a_successor_decides_nothing_until_both_of_its_peers_know_of_it`, in `testing/sim/tests/identity.rs`. Without the fix, an index that had been acknowledged could be created again in all six of its runs.

**What it cost.** A replacement at a new address needs its two peers to be able to commit, also after a restart of all. The manual has always said that they must be running. No message changes.

**The same after a move.** A member takes its disk to another machine, and the first starts again with an empty one. Recovery took that for the member itself, with a lost disk. So one older copy among the peers lost a write, even
long after the move. From version 7 on, an empty disk at an address that the member has moved from does not count. And a member that has moved waits for its registration as a successor does, unless another has moved with it or it is
given `--without-seed`. The tests are `a_member_with_old_seeds_does_not_recover_from_a_machine_that_a_peer_has_moved_from` and the third case of the one above, which both failed first.

## Attacked

Any other address in the log since its snapshot had counted as a change that was still under way. That had two effects, and each has a story that failed first.

- **A write was still lost if a peer had moved before.** The member that moved took the two for moving together, and did not wait. The test is the second half of `a_successor_decides_nothing_until_both_of_its_peers_know_of_it`.
- **A mere restart could stop the cluster.** A member that had been replaced or moved waited again for its peers to commit by themselves, which they cannot while one has a full disk.
  The test is `a_successor_restarts_like_any_member_while_a_peers_disk_is_full`.

Now a change is over once the member's own disk has it too, and the best log still ends with it.

Any of the members can get new addresses while the cluster is down, with one disk lost or none, and go back with their disks: `members_move_and_are_replaced_in_every_combination_while_the_cluster_is_down`.
To give a seat back to a former address with an *empty* disk takes running peers, as the manual says of any replacement.

**Two cases are beyond [the assumptions](../../docs/guarantees.md#assumptions).** They were reasoned, and not run. In both, the three processes that meet have one empty disk and one older copy among them, so they are
[two lost disks](a17-a-rolled-back-coordinator-was-silent.md).

- Both peers have been replaced, both old machines run again, one of them emptied, and the third member starts from a copy that is older than both replacements, and with its old seeds. No rule can cure that. The three have the very disks and settings
  of a cluster that was switched off before the first replacement and has lost one disk, which must go on.
- Several members move at once, and one is cut off before the moves are recorded. Then a former machine starts with an empty disk under a member's name, which is how a member is replaced, while another goes back to an older copy and its old seeds.
