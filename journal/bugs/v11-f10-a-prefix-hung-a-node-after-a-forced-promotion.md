# A prefix hung a node after a forced promotion

**Who found it.** An independent test of storage.

**How it showed.** Four searches for a word and a prefix of 120,000 terms took all workers, and ignored their timeout.

**The cause.** A merge across the leap of seqs makes a vast segment, whose postings are rows. Its lists were never united, so each candidate was looked up in each, and that loop never looked at the clock.

**The fix.** Unions hold rows there, as its lists do, and each list that is probed counts towards the next look at the clock. That also cures the segments that 0.10 has made, and those of an old index, which become vast without any leap.
No sweep crosses the leap, so a large table would also have rewritten its newer run after each flush, for debts that it could not pay. Those no longer count.

**The tests.** `prefix_after_a_forced_promotion_hangs_the_node.py`. The seqs of some clusters of the random searches now leap, so every kind of search is held to its slow twin on vast segments. `debts_that_cannot_meet_their_counts_have_no_run_rewritten`.

**What it costs.** Nothing on other segments.

**What was not done.** Seqs still leap inside the store. To have only `_seq_no` leap would change every reader of it, and the order of ties, and would not have helped a cluster that is promoted already.
A vast segment is still searched without the bitmaps of live rows, and in a large table the counts of dead terms from before the leap stay, with their debts.
