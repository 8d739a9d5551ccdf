# J9: A resumed task never ended

An independent test of tasks killed a gateway and replaced a stored script. Some tasks then stayed half done, and could not be cancelled.

## The cause

The repeated step made another batch than the one that had been applied, so each gateway left the task to the next. A cancel is not kept while a batch follows the bookmark.

## The fix

[The cursor fixes a step's script and time](v8-j7-repeated-step-had-other-inputs.md). A step that still cannot be repeated ends its task when that is cancelled, or after ten minutes.

The test is `a_step_that_is_taken_again_has_the_time_and_the_stored_script_of_the_first_try`. Each bookmark carries the script's source.
