# T: A write by an alias failed a whole restore

Since cluster version 8, [a fill reserves the name](../operations/fills.md), which closes what is open below.

**How it showed.** Found by a tester of the operator's tools, with `testing/reproducers/backups/write_by_an_alias_fails_a_restore.py`. A client wrote by the alias `live` during a restore, and so made an index of that name.
The restore failed at its very end, gave no index any alias, and told the operator to delete all and begin again. `import --from` did the same.

**The cause.** Aliases come last, so that nobody searches part of an index by them. Until then their names are free, and a write by a free name makes an index. All aliases are added in one request, which fails as a whole.

**What is fixed.** Both commands leave out an alias whose name an index has, add the others, and finish their indexes. They exit with 1, name the alias, and say how to put it right. No write is lost, and nothing need be restored again.
`an_index_that_takes_the_name_of_an_alias_costs_a_restore_or_a_copy_only_that_alias` failed without this. It costs one more request.

**A second find.** The manual had an index restored under another name from the `definition` in the manifest, which has the aliases too. The copy then stood behind the live alias (`restoring_one_index_joins_the_live_alias.py`). The manual now says to leave them out.

## What is still open

The write still makes that index, and searches by the name find only what it holds. To refuse it, the catalog would have to keep a name for an alias that is yet to come, which is a new rule of the coordinator.
To add the aliases first would show every client part of an index. With `require_alias`, a client's write gets a 404 instead. The script is expected to fail.
