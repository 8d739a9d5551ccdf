# K55: A huge bulk used up the time that was kept for its answer

**How it showed.** In a run of all reproducers, `huge_bulk_is_answered_late.py` was 0.16 to 0.45 s late. It had [held before](v8-k47-k55-not-reproduced.md).
No new work was found before the deadline: it depends on the stage in which the time runs out. With twelve timeouts from 0.1 to 2 s, the bulks whose time ended in or just after parsing were answered at their `timeout` or up to 57 ms after it, and the others 100 to 370 ms before.

**The cause.** A large body keeps 2 ns a byte back, for freeing it and for late timers. Parsing did not respect that. And the reserve was at most a quarter of the time *left*, so it shrank to nothing as it came to be needed.

**The fix.** It is at most a quarter of the whole `timeout`, and receiving, parsing and writing all stop at that same moment.

**What stays open.** Afterwards the latest of 34 bulks was 4 ms late, but one read beside them was 0.35 s late. In 21 more bulks, four reads were over 0.1 s late. Two of those were sampled: the threads that apply the bulk
were spending nearly all of their time in the kernel, and the workers slept. What those waited for was not found, and the cores were shared with other work. So the script is still listed as open.

**The tests.** `what_a_large_write_keeps_back_does_not_shrink_as_its_time_runs_out`, and the script.

**What it cost.** A bulk of 100 MB gives up at most 0.2 s sooner.
