# R6: A member of 0.9 that moved during an upgrade never returned

An independent test of upgrades found it (`old_member_that_moves_in_an_upgrade_never_returns.py`). The next fault then stopped the cluster.

**The cause.** An old build at a new address was called only once its roster showed that it is not of a copy. It has no roster until it is called.

**The fix.** If it cannot be judged, it is called where a current roster says that it has moved from the address at which this node had it (`may_be_of_a_twin`). To believe any address of a current roster would not do, since a copy's has the original's.

**A lead of the same test** was a gateway that could not reach a new member beside a zone that was down. That member had followed the old one to its new address over a connection that it had made before. So it had found nobody there, and told
callers of too few members. It now looks there again (`an_old_member_that_is_followed_to_another_address_is_looked_at_there`). That cause comes from reading, as the lead was seen only once.
