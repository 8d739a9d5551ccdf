# X8: Small templates froze nodes

An independent test of limits sent search templates of under 2 KB that joined 500 empty strings 75,000 times. Other clients' writes waited for 12 seconds.

## The cause

A whole `join` counted as one step. And a template's work was reckoned from its length, so a short one was filled in on a worker, however many steps it took.

## The fix

Each joined value is a step, and a long name counts for several. A template is first tried with 1,024 steps. If it needs more, it begins again in a turn, off the workers.

The test is `a_template_that_is_malformed_or_multiplies_is_refused`.

## The cost

A template of many steps takes its first ones twice, and none can join over a million values.
