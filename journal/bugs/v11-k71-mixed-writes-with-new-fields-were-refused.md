# K71: Mixed writes with new fields defeated each other

**How it showed.** [An earlier fix](v9-scripts-with-new-fields-took-turns.md#what-is-left) left it. In `mixed_writes_with_new_fields_are_refused.py`, 255 of 630 writes got a 429 on an optimised build. Three in four of the plain scripts did.

**The cause.** Only scripts that were sure to bring a field waited in their document's lane. Three other kinds of write to it went their own ways, and each took a turn of its own or defeated a team:
patches, which used the index's lane; scripts that would fail just then, which went in an ordinary batch; and the later tries of those that had not failed after all.

**The fix.** While a document has a lane, that takes every small write to it which may bring a field, in any of its first tries. A team is rehearsed in its order, so it is then known which scripts fail.

That alone left 16 to 109 refusals. The leader takes only some 40 proposals with fields a second, and the plain documents and the creates used up most of those, so each of a team's tries queued for long.
So an index's lane now has one batch under way, where it had four, and takes the creates too.

**The tests.** `scripts_patches_and_failures_that_each_bring_another_field_get_nobody_refused`, and the script.

**What it cost.** Any small write that may bring a field may wait for the team before it, for half a second at most. Nothing new is sent.
