# E22: a successor decided before both of its peers knew of it

**How it showed.** It was suspected after [A2](a2-recovery-from-a-replaced-machine.md), and the simulation then lost a write with one lost disk. The cluster is down, and c is dead. Its successor is put in the seeds,
and all three are started. Just then a is cut off, so b and the successor commit its registration between them, and acknowledge a write. Later b comes back with an empty or older disk and its old
seeds, while the successor is down and the old machine runs again. No log that b surveys knows of the successor. The three went on without the write, and said that they served.

**The cause.** Peers that are running learn of a successor from its registration, which they have both synced. Peers that are restarted learn of it from their seeds, and so it could take part before that.

**The fix.** A member with an empty disk looks at the log that it has recovered. If that has its seat at another address, it stays out until its registration is committed, and then recovers again.
So its two peers commit that alone, and whichever loses its disk later hears of the successor from the other. A member that moves with its disk, or is emptied at its own address, starts as before.

**The test.** `a_successor_decides_nothing_until_both_of_its_peers_know_of_it`, in `crates/sim/tests/identity.rs`. Without the fix, an index that had been acknowledged could be created again in all six of its runs.

**What it cost.** A replacement at a new address needs its two peers to be able to commit, also after a restart of all. The manual has always said that they must be running. No message or format changes.

**What is left.** If *both* peers have been replaced, both old machines run again, at least one of them emptied, and the third member starts from a copy older than both replacements, those three know nothing of
the others. No rule of recovery can tell them, and the assumption that a replaced node is dead excludes it.
