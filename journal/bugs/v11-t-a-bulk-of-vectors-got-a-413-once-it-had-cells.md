# A bulk of vectors got a 413 once its field had cells

**How it showed.** `amplify` found that a node of 768M took 6 MB of small documents with a vector while the index was new, and refused the same later.

**The cause.** The filings of the vectors were charged to the request after they had all been made, so filing could fail a write.

**The fix.** Each write's filings are charged as they are made, and filing stops once there is no memory for more, as it does when time is short.

**The test.** `bulk_of_vectors_is_too_large_once_it_has_cells.py`.

**What it cost.** The other vectors of such a bulk go to the first cell, and are moved from there.
