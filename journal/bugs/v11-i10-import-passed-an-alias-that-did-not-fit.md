# I10: `import --check` passed an alias that no search could use

**How it showed.** An independent test of importing copied an index whose alias filtered by `_routing`.

**The cause.** Neither the check nor the creation of an unfinished index compiled the filters of aliases.

**The fix.** Both do, with the index's mapping. A restore is still held to no such rule.

**The test.** `import_passes_an_alias_that_no_search_can_use.py`.

**What it cost.** Nothing.
