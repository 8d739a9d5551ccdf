# E35: A pattern that fitted a filtered alias passed for the whole index

**How it showed.** Suspected by a tester of the copy of aliases, from the code. Against OpenSearch 3.9, `import --from URL/an* --skip-unsupported` copied the one document that the alias `ann` shows, of four.
That is less than the index, not more than the alias: the part got the name `orders` and its other aliases, and the command exited with 0. A list, and a name with a date, are resolved likewise.

**The cause.** The command looked for a filter only on the alias of the very name that it was given. `--check` did not look at all.

**The fix.** A name that is neither the index's nor an alias's may stand for any of its aliases. If one has a filter or a search routing, it is copied only as such an alias is: with `--documents-only`, into an index that is named. `--check` says the same.

**The test.** `a_pattern_that_fits_only_an_alias_with_a_filter_does_not_pass_for_its_index` failed without the fix.

**What it cost.** An index that has a filtered alias must be given by its name or by a plain alias, even if a pattern would fit the index itself.
