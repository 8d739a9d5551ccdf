# J1: The feed said that a deleted index records no changes

**How it showed.** In an independent test of tasks, readers of `_changes` got that 400 as a switch deleted its source, in place of the 410.

**The cause.** The name and the settings came from the read's epoch, and the log from the newest catalog, which had dropped it.

**The fix.** If the index asks for changes at the read's epoch and has no log, the read is made again at a newer one. That covers a plain deletion and a change of the setting too.

**The tests.** `a_reader_is_not_told_that_an_index_records_no_changes_while_that_is_being_deleted` and `feed_says_that_a_switched_index_records_no_changes.py`.

**What it cost.** Such a read takes a pin.
