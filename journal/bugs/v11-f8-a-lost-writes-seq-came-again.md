# The seq of a lost write came again after a forced promotion

**Who found it.** An independent test of followers.

**How it showed.** The lost write was to an index that the follower never had. Its `if_seq_no` matched another client's version there, and overwrote it.

**The cause.** Only the indexes that existed had their seqs leap.

**The fix.** All indexes leap beyond the seqs of all, and later ones begin there. That floor passes to the successor's own followers. A cluster that 0.10 has forced begins its new indexes at 2^36 once it is at version 11.

**The tests.** `lost_writes_seq_no_matches_after_a_forced_promotion.py`, and `no_seq_of_a_lost_write_comes_again_in_any_index_of_any_later_successor`.

**What it costs.** New indexes of such a cluster have long `_seq_no`s.
