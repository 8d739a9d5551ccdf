# A star after a typo's distance was dropped

**Who found it.** An independent test of clients, with Haystack.

**How it showed.** `*table~2*` found one listing of four.

**The cause.** The tokenizer took `2*` for the distance.

**The fix.** From version 11, a distance ends at `*` and `?`.

**The test.** `star_after_a_typos_distance_is_dropped.py`.

**What it cost.** Nothing.
