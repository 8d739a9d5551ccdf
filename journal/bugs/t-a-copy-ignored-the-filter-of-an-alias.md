# T: A copy of a filtered alias took the whole index

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/reindex/copy_ignores_the_filter_of_an_alias.py`. `import --from URL/ALIAS --documents-only` copied other tenants' documents too, and exited with 0.

**The cause.** The command looked up the index behind the name, and scrolled through that.

**The fix.** It scrolls through the name that it was given. An alias with a filter or a search routing is copied only with `--documents-only`, and into an index that is named.
Otherwise a part would get the name and the aliases of the whole.

**The test.** `an_alias_with_a_filter_is_copied_as_it_shows_its_index` failed without the fix. The script holds.

**What it cost.** To copy all that is behind such an alias, the index must be given by its own name.

## Attacked

Only read, not run. By the code, a pattern that matches nothing but a filtered alias would pass the check, and `--check` does not mention the filter. [Both are fixed](e35-a-pattern-passed-for-a-whole-index.md).
