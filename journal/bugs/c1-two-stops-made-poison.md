# C1: two stops during a start made poison

## How it showed

Nodes that were stopped twice while they replayed a large epoch never served again (`testing/reproducers/storage/stopping_twice_makes_poison.py`).

## The cause

Any end of the process during that epoch counted as a death by it, and after two it was never tried again. A copy did not clear the count, so it was repeated for ever.

## The fix

A process that is asked to stop removes its `try-` file. `kill -9` cannot be told from the OOM killer, so deaths now only put the next try off: by 15 s, and twice as long after
each further one. An epoch that does kill its node is reported as before, and the pauses in which reads go on keep growing. After one copy that has not helped, the next waits until two peers have the epoch.

## The test

`an_epoch_that_was_not_to_blame_for_the_deaths_is_applied_in_the_end` in `sim`, which fails if no further try comes, and `a_process_that_is_asked_to_stop_blames_no_epoch`.

## What it cost

Two kills at the wrong moment still cost 15 s. An epoch that really kills its nodes does so again after each pause, which can cut a backup short.

## Attacked

The reproducer held, and the change was read. Nothing was found. The pauses after `kill -9` stay, since nothing on a disk tells it from the OOM killer.
