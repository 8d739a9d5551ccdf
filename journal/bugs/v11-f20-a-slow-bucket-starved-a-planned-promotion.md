# A slow bucket starved a planned promotion

**Who found it.** An independent test of the operator's tools.

**How it showed.** With 125 ms for a call and a busy source, the follower never claimed its place.

**The cause.** The cure of F14 wanted no segment to appear during eleven calls in a row, and one appears each second.

**The fix.** A segment that was missing and then appears shows just as well that the log had no hole there.

**The test.** `slow_bucket_starves_a_planned_promotion.py`.

**What it cost.** Nothing.
