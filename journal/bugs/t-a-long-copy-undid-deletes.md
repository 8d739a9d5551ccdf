# T: A long copy undid deletes, and any copy a `noop`

**How it showed.** Found by testers of [an earlier fix](t-documents-only-undid-newer-writes.md#attacked). `import --from` and `restore` brought back a document that a client had deleted more than ten minutes before
they came to it, and at cluster version 6 at any time (`copy_at_version_6_brings_back_a_delete.py`). `--documents-only` overwrote a document whose update meanwhile had been a `noop` (`copy_overwrites_a_noop_update.py`).

**The cause.** The partitions did not know of the command. So they forgot a deletion after eleven minutes, and kept no trace of a `noop`.

**The fix.** From version 7, an epoch's head lists those of its indexes that have [a command's alias](e24-a-restore-acted-by-name.md). `--documents-only` now gives its index one too.

- A deletion in such an index is kept for seven days, and the command sends nothing after that. Once its eleven minutes are over, it means nothing to any other writer.
- While a copy replaces documents, an update of one from before the copy makes a new version even if it changes nothing. Its result is `updated`, and the next is a `noop` again.
- The index of `--documents-only` is in use, so it must not pay for a command that was killed. That alias has a lease, which each of the command's writes renews. After half an hour without one the coordinator removes it.
  The command writes by the alias, so it can write nothing after that.

A point in time from the beginning was rejected: it shows nothing of a document that is made and deleted afterwards, and keeps a second copy of all that is replaced.
To keep a deletion exactly until the command ends would need a store whose rows' expiry can change.

## At version 6

Old partitions let a create pass any deletion with a lower version. So the command creates each document with version 1, which passes none that a plain `DELETE` has left, and then gives it its own version by its `_seq_no`.
They also forget a deletion after eleven minutes, so the command sends nothing after ten, and fails. It says so when it begins. `--no-deletes-meanwhile` is the operator's promise that neither is needed.

Old partitions keep no trace of a `noop`, so a gateway turns `detect_noop` off for an index that has the alias of `--documents-only`. The command waits five seconds before it reads its source, by when every gateway knows of that alias.

**The tests.** `a_copy_brings_back_no_document_that_a_client_has_deleted` was expected to fail. It now gives its index the alias, as the commands do, and also wipes each replica.
`a_restore_or_a_copy_brings_back_nothing_that_a_client_deletes_meanwhile` now runs at version 6 too. It and `documents_alone_spare_one_that_a_client_updates_to_what_it_is` failed without the fix.
`the_alias_of_a_copy_into_an_index_in_use_lasts_only_while_it_writes` is for the lease. The scripts hold, as does `copy_at_version_6_overwrites_a_noop_update.py`.

**What it cost.** A field in an epoch's head and one in the coordinator's state. A row for each deleted id, for a week. `--documents-only` needs an `admin` key, as the other copies do, since it adds an alias.

At version 6, a document whose version is above 1 is written twice, and has version 1 in between, or for good if the command is killed just then. A command of over ten minutes needs the upgrade finished, or the flag.
So does `--documents-only` into an index that has just been emptied, since an old partition does not say when a deletion was made.
No update is a `noop` while that command runs, and its alias has no lease yet.

## Attacked

A tester of the fix found that at version 6, a client's patch between a document's two writes left it at version 2 for good, with `patch_at_version_6_takes_a_restored_version_back.py`. A copy also reported it as left out.

The command was made to read such a document and write it again with the source's version. **That was undone,** as a second tester found it worse (`stale_write_gets_a_restored_version.py`). What a feed had just written with a lower
external version got the backup's, and the feed's later writes were then refused, in silence. A lookup cannot tell that from a patch. And a document that was patched all the time failed the restore.
`before_an_upgrade_is_finished_a_restore_gives_no_older_write_of_a_feed_its_own_version` failed with it, and that script holds without it.

## What is still open

At version 6, a document that a client patches between its two writes keeps a low `_version`, so a stale external write can replace it. The command reports it, and a copy exits with 1.
The two writes stay, since an acknowledged delete that is undone in silence is worse. `--no-deletes-meanwhile` avoids them.
`before_an_upgrade_is_finished_a_document_gets_its_version_although_a_client_patches_it_as_it_arrives` is expected to fail.

A `noop` through a gateway of `de33e19` is still overwritten. Neither that gateway nor a partition at version 6 keeps any trace of it, so nothing can tell the command.
`old_gateway_lets_a_copy_overwrite_a_noop.py` shows it if `PREVIOUS` names that build. CI has none, so there it runs only the control.
