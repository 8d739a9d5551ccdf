# W8: A page of long documents had one epoch

**How it showed.** An independent test of bulks reindexed a thousand documents of 96 KB, and other clients' writes waited for seconds.

**The cause.** A page shrank only beyond the largest body, of up to 100 MB.

**The fix.** A page of over 10 MB is cut by the function that cuts a bulk into instalments. Pages of different lengths can begin with the same instalment, so the key of each has its page's length. Without that, a copy of the request with a shorter page would have taken the first batches for its own, and repeated the later ones. A request that began before cluster version 11 is cut as it was.

**The test.** `reindex_of_long_documents_holds_up_all_writes.py`.

**What it cost.** Such a page takes an epoch for each megabyte, one after another, and `batches` counts those.
