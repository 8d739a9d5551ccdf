# J3: A `_reindex` into an alias with a routing stopped when that moved

**How it showed.** In an independent test of tasks, it stopped half done, and said that its index had been deleted.

**The cause.** The cursor kept the alias's name, since only that gave writes the routing.

**The fix.** The cursor also keeps the index's name and the routing, and batches go straight there. An older gateway passes over those two, and does as it did.

**The test.** `reindex_into_an_alias_with_a_routing_fails_when_that_moves.py`.

**What it cost.** Nothing.
