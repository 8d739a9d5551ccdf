# E24: A restore checked its index, and then acted by name

Since cluster version 8, [a fill](../operations/fills.md) replaces the alias that is described here.

**How it showed.** A proxy replaced the index before each of a restore's requests in turn. The stranger's index got the backup's mapping and aliases.

**The cause.** Learning the `uuid`, checking it and changing the index were requests of their own.

**The fix.** `restore` and `import --from` make each index with a random alias, in the same epoch, and send all writes, mappings and settings to that (`epochal/own_index.rs`). The alias ends with its index, and the
coordinator checks it as it seals. The real aliases can be added only by name, so that request also removes this one, and fails as a whole if it is gone. All of this works at version 6 too.
The alias also tells a restore that an index is its own when the answer was lost at version 6, where it used to stop. The header `Epochal-Index` is gone.

**The tests.** `a_restore_or_a_copy_changes_nothing_in_an_index_that_takes_the_name_of_its_own_at_any_moment` and `a_restore_or_a_copy_outlives_the_loss_of_any_answer_before_an_upgrade_is_finished` failed first.

**What it cost.** The alias stays with its unfinished index if the command is killed. Each index takes one of the thousand changes of a request, so the aliases of over 500 indexes come in several epochs.
From version 7 these aliases are counted apart from the 10,000 (`the_aliases_of_a_restore_are_counted_apart_from_version_7`). Before that they are not, so a backup with nearly so many needs the upgrade finished.

## Attacked

A restore was killed on three real processes. Its alias, `.restoring-` with 32 digits and `-1`, was like any other:

- **`POST /*-1/_delete_by_query` deleted 5,674 documents of `shop`,** since the pattern fitted the alias. Searches went astray alike.
- It was in `_alias`, `_cat/aliases` and the index's definition, and went into backups, from which it came back for good.
- Removing the aliases `*` took it too, which stops a restore.

Now only a pattern that itself begins like it finds such an alias, and backups, restores and copies leave it out. A client's own alias that merely begins so is as before.
The test is `the_alias_of_an_unfinished_restore_is_found_only_by_who_asks_for_it`, which failed first. Sparing it in a removal is a rule of version 7.

**A gateway of `de33e19` still let `*-1` find it,** and cannot be taught otherwise. So the name is now `~~~` and 40 of the signs `~`, `=`, `@` and `$`, which hold 64 random bits and the index's number.
A pattern with any letter, digit, dot, dash or underscore cannot fit it, and `*` means the index anyway. The test is `the_alias_of_a_restore_has_nothing_that_a_pattern_for_other_indexes_would_fit`, which failed first.

At version 6, a restore or a copy whose alias is removed before any of its requests either fails or is complete: `a_restore_or_a_copy_that_loses_its_alias_before_an_upgrade_is_finished_is_complete_or_fails`. That needed no fix.
