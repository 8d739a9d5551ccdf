# O7: an upgraded cluster refused its own backup

An independent test of upgrades took a backup with `bb576157`, upgraded the cluster, deleted an index and ran `epochal restore`. That said that the cluster had another template of the same name, though nobody had touched it.

## The cause

`bb576157` saved a template without the filters of its aliases. This build shows them, so the two texts differed.

## The fix

A template that differs from the saved one only by having filters counts as the same. One that the cluster has is no longer put again, which would have taken its filters away.

The test is `a_template_that_was_saved_without_its_filters_keeps_them_in_its_own_cluster`. A manifest does not say which build wrote it. So the cost is that a restore of a newer backup
does not object either if a template's aliases have got their first filters since. It keeps them.
