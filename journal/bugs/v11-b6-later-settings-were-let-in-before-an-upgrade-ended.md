# Settings and filters of a later version were let in before the upgrade was finished

**Who found it.** An independent test of upgrades.

**How it showed.** After a return to 0.9, backups could not be restored.

**The cause.** Such things are kept as text. The guard knew two settings and no filters, and a switch did not pass it.

**The fix.** One module has a table of the later settings, and every definition passes it. The parsers refuse vectors by the cluster's version. A filter needs the first version whose parser has no fault with it that the newest lacks, so later syntax needs no list.

**The test.** `switch_takes_a_pipeline_before_the_upgrade_is_finished.py`, `going_back_leaves_a_setting_that_the_old_build_refuses.py` and `going_back_leaves_a_filter_that_the_old_build_refuses.py`.

**What it cost.** A cluster of 0.9 can be given `index.mapping.document_cost.limit` only once its upgrade is finished, so costly new documents may get a 400 in between. Until then each alias's filter is compiled up to three more times.
