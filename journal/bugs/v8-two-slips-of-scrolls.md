# A scroll ignored its `timeout`, and outlived a refused `filter_path`

**Who found it.** A reading of the code, after [a like bug](v9-a-refused-first-page-kept-its-scroll.md).

**How it showed.** Later pages had the default `timeout` whatever the body said. A first page whose `filter_path` was refused left its point in time open, and nobody had its id.

**The cause.** Only the opening read the `timeout`. And the server can replace a finished reply in several places, of which each would have had to close the pin.

**The fix.** The function that parses the search for every page sets the `timeout`. A reply now owns the pin that it tells of, also that of a point in time, and closes it if it is dropped unsent.

**The test.** `the_timeout_in_a_scrolls_body_holds_for_every_page` and `a_scroll_is_closed_if_the_filter_path_of_its_first_page_is_refused`.

**What it cost.** A pointer in each reply.
