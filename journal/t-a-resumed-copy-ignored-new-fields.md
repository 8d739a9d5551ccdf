# T: An interrupted copy could be filled up, and then ignored new fields for good

**How it showed.** Found by a tester of clients and of switching, with `tools/reproducers/resumed_copy_ignores_new_fields_for_good.py`. After Ctrl-C, `import --from` advised `--documents-only`. That exited with 0,
and left an index with `"dynamic": false`, in which no new field was ever found.

**The cause.** Only the end of the first run puts [the index's rules](t-a-write-during-a-copy-was-never-found.md) back. The second did not look for the alias that marks it as unfinished, and a run that failed removed that alias.

**The fix.** A command that fails leaves the alias on each index whose rules are suspended, so gateways go on refusing new fields there. A copy into such an index is refused, with the advice to delete it.
To take the index over was rejected: nothing tells whether the first command is still running, or what it was copying.

**The test.** `a_copy_that_loses_a_page_fails_and_gives_the_index_no_alias` used to fill the unfinished index with `--documents-only`, which is this bug. It now expects that to be refused, and copies again
after deleting the index. It failed without the fix. The script holds.

**What it cost.** The index of a failed copy or restore takes no new fields until it is deleted, or its `~~~` alias is.
