# A failed restore had replaced templates

An independent test of the operator's tools restored with `include_global_state`, and got a 400. By then, old templates had replaced ones that were acknowledged.

## The cause

Templates and scripts were written one by one, and nothing took them back. A later one could clash with a template of the cluster, even with one that the restore was about to replace.

## The fix

All of them are checked when the restore begins, and again before any is written. From cluster version 9, the coordinator takes all or none, in the epoch that reveals the indexes. That is an effect of the job's step, so it happens once.
Taking them back after a failure was not tried, since an index could be made from an old template meanwhile.

Before version 9, a client can still cause a clash between the check and the writes. The error then says that some may have been replaced.

The tests are `a_restore_whose_template_clashes_replaces_none` and `templates_that_have_changed_places_are_restored`. One entry of the log now carries all of the templates.
