# Scripted searches froze every node

**Who found it.** An independent test of one client's harm to others, on the released program.

**How it showed.** Twelve searches with a timeout of a second held all workers for 15 seconds.

**The cause.** Scripts that filter, score or sort did not count toward a step's time limit, as those of aggregations did.

**The fix.** All count in one place. A short step that runs out of time is sent again as a long one, off the workers, and that ends at the timeout.

**The test.** `a_pass_that_runs_scripts_is_abandoned_once_its_time_is_up`.

**What it cost.** A slow scripted step may be begun twice.
