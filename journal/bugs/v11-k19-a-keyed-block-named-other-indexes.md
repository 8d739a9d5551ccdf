# K19: The retry of a keyed block named other indexes

**How it showed.** It was left open by [an earlier fix](v9-a-keyed-block-named-other-indexes.md), after an independent check of promises. The retry of a `_block` or a `_close` named other indexes if the names took over 1 KB, or if two copies raced with their alias.

**The cause.** Gateways kept the names in a bookmark of their own, apart from the change. A long list had no room there, and nothing tied the list to the copy that won.

**The fix.** From cluster version 11, the coordinator notes the indexes as it carries the change out. The receipt has runs of their numbers, and all receipts share one table of names, which outlast their indexes for as long as a key.

**What was rejected.** Keeping a longer list, or a compressed one, still uses up the receipts, and leaves the race.

**The tests.** `jobs/tests/blocks.rs`, `keyed_block_of_long_names_names_other_indexes.py` and `keyed_blocks_use_up_the_receipts.py`.

**What it cost.** A field in receipts, one in the state and a kind of outcome. These requests take one epoch and one receipt less.
