# E22: a successor decided before both of its peers knew of it

**How it showed.** It was suspected after [A2](a2-recovery-from-a-replaced-machine.md), and the simulation then lost a write with one lost disk. The cluster is down, and c is dead. Its successor is put in the seeds,
and all three are started. Just then a is cut off, so b and the successor commit its registration between them, and acknowledge a write. Later b comes back with an empty or older disk and its old
seeds, while the successor is down and the old machine runs again. No log that b surveys knows of the successor. The three went on without the write, and said that they served.

**The cause.** Peers that are running learn of a successor from its registration, which they have both synced. Peers that are restarted learn of it from their seeds, and so it could take part before that.

**The fix.** A member with an empty disk looks at the log that it has recovered. If that has its seat at another address, it stays out until its registration is committed, and then recovers again.
So its two peers commit that alone, and whichever loses its disk later hears of the successor from the other. A member that is emptied at its own address starts as before.

**The test.** `a_successor_decides_nothing_until_both_of_its_peers_know_of_it`, in `crates/sim/tests/identity.rs`. Without the fix, an index that had been acknowledged could be created again in all six of its runs.

**What it cost.** A replacement at a new address needs its two peers to be able to commit, also after a restart of all. The manual has always said that they must be running. No message changes.

**The same after a move.** A member takes its disk to another machine, and the first starts again with an empty one. Recovery took that for the member itself, with a lost disk. So one older copy among the peers lost a write, even
long after the move. From version 7 on, an empty disk at an address that the member has moved from does not count. And a member that has moved waits for its registration as a successor does, unless another has moved with it or it is
given `--without-seed`. The tests are `a_member_with_old_seeds_does_not_recover_from_a_machine_that_a_peer_has_moved_from` and the third case of the one above, which both failed first.
Until the log's next snapshot, any restart of a member that has moved or is a successor waits for its peers to commit, too.

**What is left,** by reasoning. Each case has an empty disk and an older copy at two of the seeds, so it is met as [two lost disks](a17-a-rolled-back-coordinator-was-silent.md) are.

- Both peers have been replaced, both old machines run again, one of them emptied, and the third member starts from a copy that is older than both replacements. Those three know nothing of the others.
- Several members move at once, and one is cut off before the moves are recorded. Then a former machine starts with an empty disk, while another member goes back to an older copy and its old seeds.
