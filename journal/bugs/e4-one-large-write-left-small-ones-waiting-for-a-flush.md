# E4: One large write left small ones waiting for a flush

**How it showed.** In case 17 of `amplify --seed 26`, the watermark stood for over 2 s just after an update of 3 MB had been applied. The case passes alone, and fails with `--first 13 --cases 5`.

**The cause.** It was not reissuing. The cases before it write to some thousand indexes, and a flush writes and syncs two files for each. So the stores had a backlog that took seconds for each generation. The update took all
the room that a backlog leaves, and the next epoch, of one tiny document, waited for a flush to end.

**The fix.** An epoch with a record of up to 24 KB that is cheap to apply goes on without room, until such epochs have added a quarter of a memtable (`Store::room_for_little`). They still count against the backlog.

**The test.** `small_epochs_go_on_for_a_while_after_a_large_one_has_taken_all_the_room`, which failed without the fix. In one run each of those five cases, with a debug build and five times the patience,
the watermark stood in case 17 for 9.2 s without the fix and 0.6 s with it.

**What it cost.** A store that is behind may hold another quarter of a memtable. A second large write still waits for the flush, and so does all that is sealed after it.
