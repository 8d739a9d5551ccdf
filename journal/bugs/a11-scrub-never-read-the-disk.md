# A11: the scrub never read the disk

## How it showed

A segment was removed on one node and replaced on the other two. Health stayed green, and after a power cut the partition was lost
(`testing/reproducers/storage/scrub_never_reads_the_disk.py`).

## The cause

The scrub hashed maps and read open files. Neither looks a name up, and the page cache serves both. So did the checks of saved values, and of the files that a copy keeps.

## The fix

`Dir::read_uncached` opens a file by name and reads it with `O_DIRECT`, where the file system has that. The scrubs of stores, logs and saved values use it, and so does
a copy, which would otherwise keep a bad file that the cache shows as sound. A sector that cannot be read is damage.

If a store's file is bad on the disk but whole in memory, it is written again from there. To close the store and copy a peer would let go of what may be the last copy.
A replica whose log is bad is copied from a peer, as before.

## The test

`the_scrub_puts_back_a_file_that_has_been_removed_or_replaced` in `store`, and `the_scrub_of_a_log_misses_a_file_that_is_gone` in `platform`, failed before.
`the_scrub_sees_what_the_page_cache_hides` uses a new fault of the simulated disk. No real disk was spoilt behind its cache.

## What it cost

The scrub's reads now reach the disk: up to 16 MiB a second for each store, and 1 for each log. A copy reads each file back once. What that does to latency was not measured.
A file that is written again takes its space twice until it is merged away.

## Attacked

The rewriting was read for races with commits and copies, and none was found: a file is put in place under the manifest's lock, and only once it has been read back whole.
Removing a log under a single node [lost its documents](a11-a-removed-log-was-let-go.md). No real disk was spoilt behind its cache here either.
