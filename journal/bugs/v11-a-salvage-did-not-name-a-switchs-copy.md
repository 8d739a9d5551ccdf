# A salvage did not name the copy of a switch

**Who found it.** An independent test of the operator's tools.

**How it showed.** The surviving member had missed the switch. Its alias came back with half of the documents, and the others were in an index that no line named.

**The cause.** Only an index without any name was reported.

**The fix.** Each index that only the partitions know is reported, and the manual says how to join the two. Nothing that is left tells which index was its source.

**The test.** `salvage_splits_a_switched_index_without_a_word.py`.

**What it cost.** Nothing.
