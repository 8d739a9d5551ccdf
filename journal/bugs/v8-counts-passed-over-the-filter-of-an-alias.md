# Three ways of naming an alias lost its filter

**How it showed.** Found on real processes, before any release had it. `_cat/count/ALIAS` counted the whole index. So did `s*,-shop,ALIAS`, and `ALIAS,s*` with `expand_wildcards=none`, and a delete by a query would have taken it all.

**The cause.** The first went by the indexes' totals. For the others, the filter was chosen by every part that fits the index, though some of those had not chosen it.

**The fix.** `_cat/count` of any names is a count like `_count`. An exclusion drops the parts before it, and a wildcard that is not expanded counts for nothing.

**The test.** `only_the_names_that_choose_an_index_say_which_filter_holds`, which failed first.
