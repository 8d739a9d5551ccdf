# Scripts of searches and tasks changed their rules before the upgrade was finished

**Who found it.** An independent test of upgrades, in the fixes of P2 to P6.

**How it showed.** At version 8, one search of one point in time had other buckets on each build. A running `_update_by_query` failed half way when a new gateway resumed it:
`testing/reproducers/upgrades/scripts_change_before_the_upgrade_is_finished.py`.

**The cause.** Only the scripts that replicas run went by the cluster version. The others were thought safe to mend at once, since they decide nothing of an epoch.

**The fix.** Every script goes by the version of the epoch that it reads. A search tells its groups which that is.

**The test.** `searches_and_writes_by_a_query_run_scripts_by_the_rules_of_their_epoch`.

**What it cost.** A field of a search's script, and one more look at its pin for each page of a write by a query. These scripts keep the bugs of version 8 until the upgrade is finished.

**What stays.** The same test showed two more changes, which are meant. From version 9 a `subList` is a view, as in Painless, and the changelog gives the step.
And the fixes of Q4 to Q6 hold at once, so for those searches an old gateway gives its wrong answer and a new one the right answer, at one epoch.
