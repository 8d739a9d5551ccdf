# T: An `_msearch` ignored the `keep_alive` of all but its first search

**How it showed.** Found by reading the code. If a later search of an `_msearch` asked for a longer `keep_alive` than the first, it got a 200, and the point in time expired early all the same.

**The cause.** All searches share one read, which renewed the pin as the first one asked.

**The fix.** It is renewed for the longest. If some searches give none, it is also renewed for the time that it was opened with.

**The test.** `each_search_of_an_msearch_renews_its_point_in_time` failed first.

**What it cost.** One more renewal, if some searches give a `keep_alive` and others do not.

## Attacked

If the longest keep-alive of a slow `_msearch` was the one that its point in time was opened with, it counted from the start of the request, and the next search got a 404. That [has been fixed](t-a-point-in-time-expired-while-it-was-searched.md#attacked).
