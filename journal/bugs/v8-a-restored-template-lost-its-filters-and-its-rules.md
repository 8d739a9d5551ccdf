# A restored template lost its filters and its rules of analysis

**How it showed.** A review of the fixes of backups found both by reading. A snapshot of `bb576157` replaced a template by one whose alias had no filter, so that alias showed everybody's documents. And a template from version 7 came back from any backup with the rules of version 8, so its next index found other documents than its siblings.

**The cause.** That release [saved no filters](v8-m1-a-template-lost-the-filter-of-its-alias.md), and only `epochal restore` allowed for that. No build saved the rules.

**The fix.** A saved template has its `analysis_rules`, which a restore sends in a header, since an old gateway would refuse a parameter. One without them is from an earlier release. It takes the filters of its namesake, and its rules if the analyzers are the same.

**The test.** `a_template_keeps_its_rules_through_a_backup_and_a_snapshot` and `a_snapshot_that_lacks_the_filters_of_a_template_does_not_take_them_from_its_own_cluster` failed before.

**The cost.** None. In a cluster without the namesake, an earlier release's template still gets no filters and the newest rules, since nothing tells of others.
