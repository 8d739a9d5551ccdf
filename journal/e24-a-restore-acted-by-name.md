# E24: A restore checked its index, and then acted by name

**How it showed.** A proxy replaced the index before each of a restore's requests in turn. The stranger's index got the backup's mapping and aliases.

**The cause.** Learning the `uuid`, checking it and changing the index were requests of their own.

**The fix.** `restore` and `import --from` make each index with a random alias, in the same epoch, and send all writes, mappings and settings to that (`epochal/own_index.rs`). The alias ends with its index, and the
coordinator checks it as it seals. The real aliases can be added only by name, so that request also removes this one, and fails as a whole if it is gone. All of this works at version 6 and through a gateway of `de33e19`.
The alias also tells a restore that an index is its own when the answer was lost at version 6, where it used to stop. The header `Epochal-Index` is gone.

**The tests.** `a_restore_or_a_copy_changes_nothing_in_an_index_that_takes_the_name_of_its_own_at_any_moment` and `a_restore_or_a_copy_outlives_the_loss_of_any_answer_before_an_upgrade_is_finished` failed first.
A restore into `de33e19` itself went through both trials by hand.

**What it cost.** The alias is listed until its index is complete, and stays if the command is killed. Each index takes one of the thousand changes of a request, so the aliases of over 500 indexes come in several epochs.
From version 7 these aliases are counted apart from the 10,000 (`the_aliases_of_a_restore_are_counted_apart_from_version_7`). Before that they are not, so a backup with nearly so many needs the upgrade finished.
