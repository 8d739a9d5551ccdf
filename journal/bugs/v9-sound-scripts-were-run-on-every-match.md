# Sound scripts were run on every match

An independent test of regressions searched 200,000 listings. A sort whose ties a script broke had taken 7 ms on `bb576157`, and now got a 429 or a 400. Twenty trivial script filters had taken up to 27 ms, and now took 4.8 s.

## The cause

[The trial](v8-the-plan-decided-whether-a-script-failed.md) that keeps the plan from deciding whether a script fails ran each script on every match. It also ran each behind all of the others, so its cost grew with the square of their number.

## The fix

A script that only breaks ties now counts for the matches that the earlier keys put no later than the page's last hit. Every plan runs it on those, so the rule needs no trial unless a failure is met, and the outcome still does not depend on the plan.
In the trial of a filter, the script that is tried goes first, so the others run only where it has failed.

We weighed the same rule for filters and scores: that a failure counts only if it could change the answer. But a failed filter can change the total, and a failed score has no place in the order.

The tests are `a_script_that_breaks_ties_counts_for_just_the_matches_that_can_reach_the_page` and `sound_scripts_are_run_on_every_match.py`. In the older test, the tie-breaker now follows a constant score, so that all matches tie.

## The cost

A script that filters is still run once on every match, which `bb576157` could spare.
