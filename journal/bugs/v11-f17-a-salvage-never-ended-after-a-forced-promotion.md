# A salvage never ended after a forced promotion

**Who found it.** An independent test of storage.

**How it showed.** One damaged byte in a segment's table of seqs had it run on, and take ever more memory.

**The cause.** It stepped over damage one seq at a time, and 2^36 seqs lay between two rows.

**The fix.** It steps from row to row, and compares what its copies can read by ranges.

**The tests.** `salvage_after_a_forced_promotion_never_ends.py`.

**What it costs.** Nothing.
