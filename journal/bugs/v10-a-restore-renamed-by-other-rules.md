# A restore renamed by other rules than Java's

**How it showed.** A restore to `r-$2`, where the pattern had one group, made an index called `r-`, with a 200.

**The cause.** The pattern and the replacement went to Rust's `regex`, after a rewrite of `$1` to `${1}`. There an unknown group is empty. Of 21 cases that OpenSearch 3.9 was asked, 14 differed, for indexes and aliases alike:
`$10`, `$01`, `\$`, `$$`, `$name`, look-arounds, and the empty match that Java finds after `(.*)`.

**The fix.** The analyzers' `pattern_replace` already had Java's patterns and replacements, so a restore uses that, and the crate `regex` is no longer its dependency. A better rewrite would have mended the replacement, but not the pattern.
A bad replacement is refused even if no name matches, where Java would not notice. Two aliases that differ and would get one name are refused too, since one's filter was lost.

**The test.** `restore_renames_otherwise_than_java.py`, which can also run its table on OpenSearch.

**The cost.** `(.*)` to `r-$1` now gives `r-shopr-`, as in OpenSearch. That can change the order of the new names, by which a restore knows its indexes, so a run that takes over checks the names of those that are made.
