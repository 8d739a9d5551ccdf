# W8: A page of long documents had one epoch

**How it showed.** An independent test of bulks reindexed a thousand documents of 96 KB, and other clients' writes waited for seconds.

**The cause.** A page shrank only beyond the largest body, of up to 100 MB.

**The fix.** If a full page of such documents would have over 10 MB, the page is halved until it has at most 2 MB. A request that began before cluster version 11 is cut as it was.

**A first fix was wrong.** It kept the page, and cut that into instalments. An independent test of the fix stopped the task's gateway, and a smaller one took over.
That could not afford the page, and so could never repeat its first batches: the task stood half done. With a bookmark after every small page, any gateway can go on.

**The tests.** `reindex_of_long_documents_holds_up_all_writes.py` and `task_in_instalments_sticks_at_a_smaller_gateway.py`.

**What it cost.** Such documents take two epochs for each megabyte or two, and `batches` counts those pages. The first page is read about twice over.
