# A fetch asked the disk for hundreds of megabytes

**How it showed.** In [the second run at 400 million](../scale/covering-lists-at-400-million.md), the document nodes collapsed at 5,000 searches a second. Once they were short of memory, 54% of their CPU went to `madvise`.

**The cause,** by reading. A fetch guesses where a source lies, without verifying that, so as to prefetch it. Where the number straddled two lines, the guess took the checksum between them for its upper bytes.
That had only wasted a prefetch. But a node that is short of memory now also asks the disk for the guessed range, and reading that kept it short.

**The fix.** `Lines::guess` steps over the checksum. `every_range_and_number_reads_back` now compares each guess too. The fix has not been run on separate machines.
