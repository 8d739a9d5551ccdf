# K74: A start repeated twenty seconds of work

**Found by** [a rerun of old failures](v8-failures-under-load-that-were-run-again.md#a-slow-start-after-a-power-cut). After all nodes had been killed under updates by a costly script, no write succeeded for 18 s.

**The cause.** A replica applies again all that came after its checkpoint, and began one only when a memtable was full or about 20 s old. Costly writes that store little fill none.

**The fix.** A partition also begins one once it has spent about 5 s on applying. A group's work goes by its bytes, so its memtable bounds that already.

**The tests** are `start_after_a_power_cut_repeats_much_work.py`, and `small_changes_that_were_much_work_are_soon_in_a_checkpoint` of the store. In two runs each, a write succeeded after 10.5 and 10.9 s, where it had taken 17.2 and 20.6.

**What it costs.** More and smaller segments, in a partition that applies for over a quarter of the time.

**What is left.** No checkpoint can pass the horizon, so the last six seconds of work are always done again.
