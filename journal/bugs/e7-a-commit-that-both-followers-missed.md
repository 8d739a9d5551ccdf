# E7: Searches waited for an election after a commit that both followers had missed

**How it showed.** In the simulation: the leader's messages to its followers stop between an entry and its commit, and 100 ms later it freezes. A search then got a 503 after its 100 ms,
though searches need no leader.

**The cause.** The replicas had the epoch from the leader, which made it the watermark, and a gateway had a follower adopt that. No follower had applied the entry, so none could give
the catalog for it until a new leader committed it again.

**The fix.** The leader raises its watermark only to an epoch whose commit some follower has confirmed, as Raft's replies already say. So of any two members, one has the catalog.

**The test.** `a_commit_that_both_followers_miss_makes_no_search_wait_for_the_next_leader`, which failed first.

**What it cost.** The leader's own watermark waits for one more exchange with a follower, which runs while the replicas sync. That was not measured. No format or message changed.

## Attacked

**Found: a leader that stepped down forgot the rule.** It needed no further fault: with a slow election, a gateway that could not reach it waited for the next leader. A member now takes no commit for
shared while it knows of no leader. `a_commit_that_both_followers_miss_makes_no_search_wait_once_the_leader_has_stepped_down` failed first.

One run of the check of promises on starved cores had broken `available` 32 times. So debug builds with and without the first fix were run by turns, with seeds 71 and 72, for 70 s of kills
and restarts each, and with seed 73 through an upgrade from `de33e19`. Every check held in all six runs.
