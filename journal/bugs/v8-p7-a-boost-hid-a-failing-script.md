# A boost hid a failing score script

**Who found it.** An independent test of scripts, on the released program.

**How it showed.** Matches for which the script gave a negative score got 0, with a 200.

**The cause.** The search for a match that makes the script fail dropped the boosts around it, so the script saw another `_score`.

**The fix.** That search carries the product of the boosts, to the script and to the clauses beside it.

**The test.** `a_boost_does_not_hide_that_a_score_script_fails`.

**What it cost.** Nothing.
