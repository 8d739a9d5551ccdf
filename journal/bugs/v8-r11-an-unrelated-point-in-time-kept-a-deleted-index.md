# R11: A point in time on one index kept the files of another that was deleted

An independent test of full disks deleted a large index, as the manual advises, while a small one had a point in time. Nothing was freed, and writes stayed refused.

## The cause

The coordinator kept a deleted index for any pin of its lifetime. And a store's pinned snapshot had every table of its time, and never gave one up.

## The fix

- From cluster version 9, a client's pin names the other indexes that it will read, which only a scroll of several has. It keeps no others. The pins of backups and of single slow reads keep all, as before.
- A store takes a dropped table out of its pinned snapshots, and saves their records again. The table stays there without segments, so that a read which is under way is refused and does not find it empty.
  This also frees expired volumes of change logs.

Going by the pin's one index would have needed no new field, but a scroll of several indexes pins only the oldest.

The tests are `a_point_in_time_keeps_another_index_only_if_it_has_named_that` and `a_pin_keeps_no_files_of_a_table_that_is_dropped`.

The cost is that a lookup in another index fails under a point in time once that index is deleted, as it does without one.

**Attacked.** An independent test of this fix found that dropping an index also drops it from the aliases of pinned epochs: `testing/reproducers/paging/lookup_under_a_pit_reads_another_index.py`.
So a lookup that was refused for naming two indexes later read the other. [That is fixed](v9-a-pinned-alias-lost-a-deleted-index.md).
