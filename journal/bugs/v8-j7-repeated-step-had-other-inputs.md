# J7: A repeated step had another time or script (also J9)

**How it showed.** Found by an independent test of tasks. A keyed retry wrote documents twice or conflicted with itself, and a task whose stored script was replaced never ended.

**The cause.** Each try took its own time and the latest script, so the page gave another batch. A page without a batch then moved the bookmark past the one that had been applied.

**The fix.** The cursor fixes both. The bookmark of a step without a batch is kept only if no batch was applied. A task whose batch no gateway can repeat ends when it is cancelled, or after 10 minutes.

**The test** is `a_step_that_is_taken_again_has_the_time_and_the_stored_script_of_the_first_try`.

**What it cost.** Each bookmark carries the stored script.
