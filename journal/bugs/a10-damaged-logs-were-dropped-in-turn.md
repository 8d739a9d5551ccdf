# A10: damaged logs were dropped in turn

## How it showed

Each replica of a partition had one bad record in its log, and no two the same. An acknowledged document was then on no disk, though two had had it whole
(`testing/reproducers/storage/damaged_logs_are_dropped_in_turn.py`).

## The cause

A replica removed its damaged log as soon as a peer offered a copy, before it had fetched anything. The peer had not yet found its own damage. The second did the same, on the word of the third.

## The fix

The files are moved to `damaged-log/`, where `salvage` reads them. They are removed once the replica has logged again all that it had.

## The test

`a_damaged_log_is_kept_until_it_has_been_fetched_again` in `sim`, which failed before.

## What it cost

A directory more for each replica, which older builds pass over, and the space of one log while it is fetched. On a full disk it is given up.
With three damaged logs the partition still stays down, until it is salvaged.

## Attacked

Run on one `serve`: `de33e19` starts beside an empty `damaged-log/`, and this build salvages a directory without one. By reading, it is emptied once the replica has caught up, but making it can fail on a disk that is wholly full at the upgrade.
