# A scroll forgot the filter of its alias after the first page

**How it showed.** Found by reading, before any release had it. From the second page on, a scroll of an alias with a filter gave every document of the index.

**The cause.** A scroll's id holds its indexes by number, and not the names in its path, from which the filter is found. Writes by a query and API keys were not affected.

**The fix.** If any of its indexes is reached through a filter, the cursor keeps the names too. They are looked up at the pinned epoch, so a later change of the alias has no effect. Other scrolls' ids are as they were.

**The test.** `every_page_of_a_scroll_keeps_to_the_filter_of_its_alias`, which failed first.
