# What became of the leads about backups

The first independent tests of backups left these suspicions, without a script.

| Lead | Outcome | Shown by |
| --- | --- | --- |
| A paused read skips changes in a continuous backup or a live reindex, or when a tight disk drops them. | [Fixed](v8-j6-paused-read-skipped-changes.md), in the one read that all of them use. | `a_read_that_is_held_up_while_its_changes_expire_leaves_none_out` |
| A continuous backup forgets the versions of deletes. | Its log [now has every delete](v8-j3-switch-forgot-deletes.md). A snapshot has none, and the guide lists them among what no restore keeps. | |
| A clone adopts the other's segments. | [Fixed](../operations/history-for-backups.md), and then [again](v8-two-clones-covered-one-epoch.md). | `a_moment_that_two_clones_have_saved_is_restored_only_from_a_named_snapshot` |
| An epoch that only a predecessor covers is restored from that one without a word. | Fixed. A cluster that has a log of its own there must name a snapshot. | `an_epoch_that_only_another_cluster_has_saved_needs_the_name_of_a_snapshot` |
| A client that leaves during its `PUT` leaves a definition without a job. | [Fixed](v8-s11-a-continuous-backup-ended-in-silence.md). | `a_definition_without_a_task_gets_exactly_one` |
| After all snapshots are deleted, the backup covers nothing in silence. | [Fixed](v8-s4-a-replaced-store-went-on-with-the-old-log.md). | `a_backup_goes_on_from_a_new_snapshot_if_its_store_is_rolled_back_or_its_snapshots_are_deleted` |
| An index with 64 settings and 300 fields cannot be restored. | [Fixed](v8-a-restore-refused-definitions-that-a-cluster-held.md). | That entry names it. |
| A repository inside another's folder breaks that one, or is swept by it. | [Fixed](v8-s24-a-stray-file-blocked-a-restore.md). | `repositories_that_lie_in_the_folders_of_another_neither_harm_it_nor_are_swept_by_it` |
| Listings are cut short, or leave out files that cannot be read. | [Fixed](v8-s7-a-failed-listing-swept-all-snapshots.md). | `only_a_whole_listing_and_a_missing_key_are_taken_at_their_word` |
| The retention takes a client's snapshot whose name begins with `continuous-`. | [Fixed](v8-s6-retention-deleted-another-clusters-backup.md). | `the_retention_spares_the_backup_of_another_cluster_and_the_snapshots_of_clients` |
| The parser's reserved key spoils mappings, templates, `import`, `salvage` or `migrate`. | [Fixed](v8-s1-one-odd-key-spoilt-every-backup.md) for the whole program. By hand on `dd2593c4`, it came through `import`, `import --from`, a snapshot and `salvage`, as a field, in a `_meta` and as the name of a template's analyzer. `migrate` was not tried, and the old program does its first half. | `no_key_is_reserved` |
