# T: The fault table's false clocks missed the clock behind `now`

**How it showed.** Found by the tester who checked the promises. With the row `clocks` a day ahead, a search's `now` was still today. So the times of day that version 7 seals had met wrong clocks only in the simulation.

**The cause.** The row replaces a function of the C library, and `Host::wall_clock` asked the kernel directly.

**The fix.** It asks the C library. The row is unchanged.

**The test.** `testing/reproducers/operations/false_clock_misses_the_node.py`. The tester's own runs, with clocks that were falsified below the library and jumped by up to 400 days, lost nothing.

**What it cost.** Nothing.

## Attacked

The change was read and its script was run again, and it holds. No other attack was made.
