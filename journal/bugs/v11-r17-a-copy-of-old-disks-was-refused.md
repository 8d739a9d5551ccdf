# R17: A copy of 0.9's disks was refused beside an upgraded original

An independent test of upgrades found it (`copy_of_disks_of_the_last_release_is_refused_for_good.py`).

**The cause.** The copy asked its own roster whether the original has old builds, and that changes only by the registrations that it refused.

**The fix.** It is refused only if some address of that roster now leads to an old build of the same cluster (`may_lead_to_an_old_build`). All nodes are tried, and not only the members, since an old data node would answer for the copy's too.

**What a test of this fix found.** An old node of the original that was restarting just then counted as none, and the copy later answered with its documents (`copy_reads_an_old_node_of_the_original_that_was_restarting.py`).
A silent node now counts as old, unless the original's hello says that its upgrade is finished.
