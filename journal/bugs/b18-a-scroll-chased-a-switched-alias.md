# B18: A scroll chased an alias that was switched again and again

**How it showed.** Found by the check of promises, with seeds 4138 and 4321. With no fault, a scroll of an alias got a 503 after 2 s, while that alias was switched about three times a second and each old index deleted.
In `testing/reproducers/paging/scroll_chases_a_switched_alias.py` each epoch has a switch, and no scroll began until they ended.

**The cause.** A pin ends with its index, and [a scroll that loses its pin before its first page begins again](b18-scroll-saw-half-an-alias-switch.md). Its attempts wait for the same epochs as the switches do, so the two fall into step.

**The fix.** It begins again once. If it loses again, and one of its own indexes has been deleted since the epoch that it had, it reads its first page at that epoch without a pin. That is what it would have
answered had the deletion come a moment later, and as then, the next page is a 404. An epoch stays readable for six seconds, pinned or not.

**Siblings.** A pattern or a list, whose first index is deleted before it can be pinned, takes the same way. A request by a query ends there if it has no match. If it has any, it still tries until its
`timeout`, since it needs an index that lasts until its matches have been read. So does a scroll of a pattern or a list of aliases that move in every epoch, with nothing deleted.
A point in time is opened by one proposal, and a backup's pin outlives deletions, so neither ever begins again.

**The test.** `a_scroll_does_not_wait_for_deletions_to_end`, which failed first. On a busy machine it then showed that a request by a query with no match read its empty page a second time, and got a 404
if the index had gone in between. It now ends after the first.

**What it cost.** Nothing for a scroll that meets no deletion. No format has changed.

## Attacked

Scrolls of aliases, lists and patterns, beside constant deletions and paused nodes, always had a right and fresh first page with an exact total. A later page was right or a 404.

Copies by a query and scrolls ran through an alias that was switched 262 times, each time with its old index deleted. All 1,248 copies without a match got a 200, none with a match was told that it had none, and no scroll mixed two indexes.

## What is still open

Nothing, from cluster version 8 on. There the second attempt takes a pin that belongs to no index (`Intent::OpenScroll`), and chooses its indexes in the pinned epoch, so it cannot lose. The first attempt
still pins an index, so that deleting the index frees its disk at once. The rest of this section is about version 7.

The two siblings that try until their `timeout` break the promise that requests succeed. `testing/reproducers/paging/moving_aliases_starve_scrolls_and_queries.py` is expected to fail: with no fault, a scroll of a pattern got a 503
while four of its aliases kept moving. The script also sends updates by a query to an index that keeps being replaced. On a busy machine one of those got a 503 too. More often they lose the index after they have begun, and get a 404, a 409 or a 504.
