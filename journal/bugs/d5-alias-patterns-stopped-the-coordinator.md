# D5: Patterns in `_aliases` stopped the coordinator

**How it showed.** One request with 1,000 removals, each with 240 stars, stopped all reads and writes for 40 s (`testing/reproducers/bad-input/alias_patterns_stop_the_coordinator.py`).

**The cause.** Each pattern was tried on all 10,000 aliases while the epoch was being sealed, and nothing bounded that product. Finding a link's index among those that a pattern names was a scan too.

**The fix.** Before any change is made, the cost of searching the names for what lies between stars is estimated, and more than about 50 ms is a 400. Names are never refused,
so a restore's thousand aliases at once still pass. The scan is now a bisection. The leader also counts every change to the catalog towards [an epoch's weight](d1-mappings-stopped-the-cluster.md),
so that many requests which are each within the limit keep a member busy for about a quarter of the time at most.

At first all heavy proposals shared one rest. The check of promises then saw writes with a new field time out behind another client's thousands of aliases.
So proposals of up to 1 MB now have rests of their own.

**The test.** `patterns_that_would_take_seconds_to_try_on_all_aliases_are_refused`, which failed without the fix.

**What it cost.** A new limit, and a rule of version 7. At version 6 an upgraded gateway makes the check itself. Such a request that is already in a log takes as long as before to replay.

## Attacked

With 250 indexes and 9,000 aliases of over 230 bytes, in a debug build: stars in the index's place and in the URL were refused, and forty clients whose patterns were just within the limit held a write for 0.2 s. Forty that each sent
1,000 removals with one star, which were never refused, held one for 2.5 s. All of that needs an `admin` key. A `read` key could do worse, with [the same patterns at a gateway](d11-patterns-of-names-held-the-workers.md), which is fixed.

With one lane for all proposals, `a_heavy_epoch_is_followed_by_a_rest_in_which_light_proposals_pass` fails, as it should.

**The removals with one star** were no matter of the debug build. With 1,000 indexes, in a release build, one such request took 1.3 s and forty held a write for 3.0 s, or for 2.3 s with whole names. A comparison was reckoned at
10 ns, but names that differ only after 230 bytes take ten times that, so the rests ended before the work did. Now whole names are compared by a hash first, and a pattern with one star is charged by its length for each name that
it is tried on. The forty then held a write for 0.1 s, and for 0.5 to 0.9 s with whole names. The test above has the case, and failed before. The cost is that such patterns can be refused: with 10,000 aliases, from about 50 long ones or 400 short ones in a request.
