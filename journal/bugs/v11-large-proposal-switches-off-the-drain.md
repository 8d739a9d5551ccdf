# A large proposal that had ended well kept a draining gateway from answering

**Who found it.** An independent test of planned restarts

**How it showed.** A `_delete_by_query` for 2,000 ids went through. Some seconds later the gateway got SIGTERM while a write waited out a stall. That write got no answer, the client sent it again, and an increment counted twice.

**The cause.** A proposal of over 16 KB may be sealed for as long as its request lasts, which is ten minutes for a task. The gateway remembered the latest such moment even after the verdict had come, so the drain never reached the moment at which it may call an outcome unknown.

**The fix.** The gateway keeps the end of each large copy apart, and forgets it when the fate of its proposal is known.

**The test.** `restart_after_a_large_query_leaves_a_write_unanswered.py`, and a unit test in `lifetime.rs`.

**What it cost.** One lock for each large proposal. Small ones are as before.
