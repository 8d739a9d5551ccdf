# An unmounted folder left a hole in the log

**How it showed.** An independent test of backups found it. The definition was sent while the folder was away. Once that was back, no later epoch could be restored, though all were listed.

**The cause.** The request set the bare mount point up, so the job wrote there. The list of covered epochs looked only at the ends of a stream.

**The fix.** The store's identity is read after every write, every listing and every file that is missing. Segments are numbered, so that halving finds a hole without reading the 600,000 of a week. Older segments have no numbers, and the last 1,000 of them are read.

**The test.** `a_store_that_is_away_is_not_set_up_anew_and_its_log_gets_no_hole` and `no_epoch_behind_a_hole_in_the_log_is_listed`.

**The cost.** One small read after each upload, which has not been timed.
