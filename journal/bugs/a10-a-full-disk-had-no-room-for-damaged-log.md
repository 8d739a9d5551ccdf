# A10: a full disk had no room for `damaged-log/`

## How it showed

By reading, and then in a test. A directory of cluster version 6 has no `damaged-log/`. On a wholly full disk the new build could not make it, so it opened no replica, and could free nothing.

## The cause

Every start made that directory, for the day when a log is damaged.

## The fix

It is made when a log is set aside, and removed with that. If there is no room even then, the log is dropped, as it already was on a disk that is nearly full: a peer has shown by then that it holds all of it.

## The test

`a_full_disk_keeps_no_replica_from_opening_or_from_giving_up_a_damaged_log`, in `replica/home.rs`, which failed first. The simulated disk now refuses a new directory when it is full.

## What it cost

Nothing.
