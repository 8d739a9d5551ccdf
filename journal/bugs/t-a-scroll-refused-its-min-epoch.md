# T: A scroll refused a `min_epoch` that had yet to come

**How it showed.** Found by a tester of the promises. `_search?scroll=1m&min_epoch=N` got a 400 at once, about a point in time that the client had never named, where it should wait for N or get a 503:
`testing/reproducers/paging/scroll_refuses_min_epoch.py`. `de33e19` has it too.

**The cause.** The scroll pinned the newest epoch, and only then compared that with `min_epoch`.

**The fix.** It waits for that epoch first, by the same function as the opening of a point in time.

**The test.** `a_scroll_waits_for_its_min_epoch`, which failed first.

**What it cost.** One more round of the watermark, for a scroll that begins with a `min_epoch`.

## Attacked

Scrolls with a `min_epoch` up to five epochs ahead, beside switches, deletions and paused nodes, all answered from that epoch or a later one. On the minority side one got a 503.
