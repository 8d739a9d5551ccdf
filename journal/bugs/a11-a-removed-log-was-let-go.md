# A11: a log that had lost its name was let go

## How it showed

The log's file was removed under a running `serve`. Since the fix of A11 the node then stopped answering, and the document never came back.

## The cause

The scrub reported damage, and the replica was closed. But the open file still had every record, and was the last copy.

## The fix

A file that is bad under its name, and whole as it is held open, is written again from there, as a store's are. A step of a scrub that has been
dropped writes nothing, since the directory may have been cleared meanwhile.

## The test

`the_scrub_of_a_log_puts_back_the_files_that_it_still_has_open` in `platform`, which failed before. It takes the place of
`the_scrub_of_a_log_misses_a_file_that_is_gone`, which goes on for a file that cannot be put back.

## What it cost

Appends wait while one file is written again.
