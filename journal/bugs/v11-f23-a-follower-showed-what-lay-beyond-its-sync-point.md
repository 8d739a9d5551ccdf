# A follower showed what lay beyond its sync point

**Who found it.** A lead of the independent tests of followers and backups.

**How it showed.** During a load, an index that answered was red, and `salvage` called half-loaded indexes whole. Within a round, a point in time was refused for an index that was closed only later.

**The cause.** All three went by the follower's own newest epoch.

**The fix.** Health and pins go by the sync point. `salvage` says that the cluster was a follower or was fenced, and vouches for no epoch of a follower.

**The test.** `follower_in_a_load_misleads_its_operator.py`, and `a_point_in_time_is_not_refused_for_an_index_that_is_closed_only_beyond_the_sync_point`.

**What it cost.** Nothing.
