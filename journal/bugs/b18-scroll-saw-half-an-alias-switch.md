# B18: A scroll saw half of an alias's switch

**How it showed.** A scroll of an alias got a 404 for an index that it never named, while one request moved the alias and deleted the old index
(`testing/reproducers/paging/scroll_sees_half_an_alias_switch.py`). The by-query requests and `_reindex` begin in the same way.

**The cause.** The alias was looked up at one epoch, and the index that it stood for was pinned by its own name at a later one.

**The fix.** An alias of one index is pinned by its own name, which the coordinator looks up as it seals. Trying again alone was not enough: under constant switches, the check of promises saw it run out of time.
Patterns and lists still need that. The first page checks, at the pinned epoch, that the pinned index is one of those that the search's names stand for there. If it is not, or if it has been deleted
before that page is read, the scroll begins again at a later epoch.

**The test.** `a_scroll_of_an_alias_begins_on_one_side_of_a_switch`, which failed without the fix.

**What it cost.** Another pin for a scroll that meets a switch. No format has changed.

## Attacked

Pinning by the alias's own name had no test. `a_scroll_of_an_alias_begins_at_its_first_attempt_however_often_that_is_switched` leaves room for one pin, so that a second attempt is refused.
It failed without that cure, and with it too: the coordinator looked the name up in the middle of the epoch, and a switch could follow in the same one. A point in time then had an index that
its alias did not stand for at its epoch. The leader now puts pins last in an epoch, which needs no new version.

The order of an epoch's proposals was read again, not run: nothing was found.
