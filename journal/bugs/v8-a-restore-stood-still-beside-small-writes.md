# A restore stood still beside small writes

An independent check of promises found this. On nodes with `--memory 768M`, three clients sent about 1,500 edits a second, and a restore of 3,600 documents wrote nothing until they stopped.

A partition's throttle lets small slices run 3 s ahead of its rate, and turns large ones away at 1.5 s. Small ones count against both, so while they used the whole rate no large one ever came in. That went for clients' bulks too.

Large slices now keep a quarter of the rate, for which the small ones wait, so the two together still keep to the memory.
The cost is that small writes which use the whole rate lose a quarter of it beside a load. Below that rate nothing changes.

The tests are `large_slices_keep_a_share_of_a_rate_that_small_ones_would_use_up`, which fails without the fix, and `restore_stalls_beside_writers.py`.

The script at first had three writers, and called it a standstill if a restore took over 10 s. It still failed after the fix, since a quarter of the rate needs 7 to 12 s for those documents, and the old build slipped through the writers' lulls about as fast.
It now has six writers, and asks for progress in every 10 s. Beside those the old build wrote nothing for 55 s.
