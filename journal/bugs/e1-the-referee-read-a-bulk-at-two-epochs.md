# E1: The referee read one bulk back at two epochs

**How it showed.** After a collapse of 1,000 nodes, its verdict was `broken`, for 14 bulks of unknown outcome of which it found only some items ([many-small-nodes.md](../scale/many-small-nodes.md)).

**The cause.** The referee was wrong. It read the listings back in order of their ids, 500 to a request, so the ten of one bulk were in different requests. It waited only for reads to work,
and a bulk that got a 504 may become visible at any later time. One that did so during the read-back was absent from the early requests and present in the late ones.

**The evidence.**

- No edit had been acknowledged for 16 s, so sealed epochs were waiting for the watermark. The one bulk that was looked up afterwards was whole, in one epoch.
- A stand-in server that applies every bulk whole, but some only after the first request of the read-back, got the same verdict: 46 bulks of 389 found in part.
- That run's history is not in `results/`, so the other 13 cannot be looked up, and 1,000 nodes were not run again.

**The fix.** All listings of a bulk of unknown outcome are read in one `_mget`, which is one snapshot. The check itself is unchanged, and a bulk that is torn in that snapshot still fails it.

**The tests.** `bulks_that_take_effect_during_the_read_back_are_not_taken_for_torn` failed first. `each_bug_is_caught` has a new server that really tears unanswered bulks, and is caught before and after.

**What it cost.** Nothing in the server.
