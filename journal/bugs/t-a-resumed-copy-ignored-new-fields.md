# T: An interrupted copy could be filled up, and then ignored new fields for good

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/reindex/resumed_copy_ignores_new_fields_for_good.py`. After Ctrl-C, `import --from` advised `--documents-only`. That exited with 0,
and left an index with `"dynamic": false`, in which no new field was ever found.

**The cause.** Only the end of the first run puts [the index's rules](t-a-write-during-a-copy-was-never-found.md) back. The second did not look for the alias that marks it as unfinished, and a run that failed removed that alias.

**The fix.** A command that fails leaves the alias on each index whose rules are suspended, so gateways go on refusing new fields there. A copy into such an index is refused, with the advice to delete it.
To take the index over was rejected: nothing tells whether the first command is still running, or what it was copying.

**The test.** `a_copy_that_loses_a_page_fails_and_gives_the_index_no_alias` used to fill the unfinished index with `--documents-only`, which is this bug. It now expects that to be refused, and copies again
after deleting the index. It failed without the fix. The script holds.

**What it cost.** The index of a failed copy or restore takes no new fields until it is deleted, or its `~~~` alias is.

## Attacked

A tester of the fix found that a backup made during a copy saved the suspended `"dynamic": false` as the index's own, with `testing/reproducers/backups/backup_launders_an_unfinished_index.py`. Once restored, that index
passed for finished and ignored new fields for good.

`backup` and `salvage` now mark such an index as `unfinished` in the manifest. `backup` and `restore` name it, and the restored index keeps a `~~~` alias, so it is listed and refuses new fields as the original did.
To leave it out was rejected, since clients may have written to it. `an_index_that_is_backed_up_during_a_copy_is_restored_as_unfinished` failed without this, and the script holds.

The manifest has one more optional field, which an earlier build ignores and its gateways do not report. An index whose own rules are in force is not marked, and is saved with the documents that it had so far.
