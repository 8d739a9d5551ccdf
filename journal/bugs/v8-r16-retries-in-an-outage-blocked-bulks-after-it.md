# R16: Retries during an outage blocked bulks after it

An independent test of recovery had three clients retry bulks of 1 MB for 40 s while the watermark stood. Once health was green, all bulks got a 429 for 23 s more.

## The cause

A batch that got no verdict left its slices at the partitions until its deadline. That is in log time, which stands still in an outage, so the slices of all retries added up and filled the room for staging.

## The fix

A batch that was certainly never sealed is unstaged at once. For a large one whose fate is unknown, its gateway proposes nothing under the same id, once epochs are sealed again. The coordinator decides an id only once.
So if that proposal is the one decided, the batch can never be sealed, and is unstaged. Dropping it without that proof could have lost the slices of a sealed epoch.

The test is `bulks_that_failed_in_an_outage_take_no_room_from_those_after_it`. It costs one empty proposal for each such batch. Small batches, and those of a gateway that has died, still wait for their deadline.
