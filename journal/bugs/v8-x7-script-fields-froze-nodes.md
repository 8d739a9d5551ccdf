# Script fields froze nodes

**Who found it.** An independent test of one client's harm to others, on the released program.

**How it showed.** `script_fields` of one document held a gateway's workers for seconds.

**The cause.** They ran on the workers, and gave way once in 128 runs of up to 10 million units each.

**The fix.** A run gets 100,000 units on a worker. If it needs more, it is begun again in one of the turns for slow work. A task gives way by the cost that it has spent.

**The test.** `a_run_that_is_not_brief_leaves_its_credit_for_the_next_try`, and `script_fields_freeze_nodes.py`.

**What it cost.** A long run repeats its first 100,000 units.
