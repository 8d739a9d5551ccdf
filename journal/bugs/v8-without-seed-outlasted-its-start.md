# `--without-seed` outlasted the absence that it was given for

This came from a search for the mistake of [`--take-back`](v9-what-tenures-broke.md) elsewhere, and the simulation showed it.

A member was started with `--without-seed` and `--lost-for-good`, and kept running after the lost one had been replaced. Later the third's seat was vacant again, the member's disk was full for a moment, and the replacement was down.
The member then gave the vacant seat its vote back alone, which [can lose acknowledged writes](v8-a-vacant-seat-cannot-stand-in.md).

## The cause

The flags held for the life of the process, and a member recovers anew after each failure of its disk.

## The fix

They end once the member has heard the named seat take part. That costs nothing. The test is `an_operators_word_ends_once_the_lost_seat_is_filled_again`.
