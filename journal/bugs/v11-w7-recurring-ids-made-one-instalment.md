# W7: The same ids in many indexes made one instalment

**How it showed.** An independent test of writes filled 150 indexes with the ids 0 to 999. All 73 MB had one epoch, and other edits waited for 4 s.

**The cause.** An instalment was closed at 1,000 items, and was then given every later item of its ids.

**The fix.** From cluster version 11, each id's items are totalled first, and instalments are filled with whole ids.

**The tests.** `ids_that_recur_throughout_a_bulk_make_no_instalment_larger` and `bulk_with_the_same_ids_in_many_indexes_is_not_cut.py`.

**What it cost.** Each of that bulk's 143 epochs writes to all 150 indexes. With a debug build on three crowded cores it took 84 s, and the one with different ids under half of that. The longest edit beside it took 0.66 s.
