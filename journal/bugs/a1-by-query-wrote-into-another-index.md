# A1: A request by a query wrote into an index that it never read

**How it showed.** `_delete_by_query` and `_update_by_query` destroyed documents that never matched, if their index was deleted and
created again meanwhile, or its name became an alias: `testing/reproducers/by-query/by_query_writes_into_another_index.py`.

**The cause.** The matches were read from an index by its number, and written to its name. The only guard was `_seq_no`, and every
index counts those from 0.

**The fix.** Each write says `Expect::Same` with the index's number. The gateway refuses it if the name means another, also when a
batch is aimed again, and the coordinator already checked that a batch's names mean what its gateway took them for. A match whose index
is gone counts as a conflict. `PUT _settings` had the same flaw, and now names its indexes by number too. A new index's
`common_filters` are marked only if the index of that name still has its fields.

**The test.** `an_index_that_has_taken_the_name_of_the_one_that_was_read_is_left_alone` fails on `de33e19`. The reproducer holds.

**What it cost.** One more search at the start of each request, which fixes its epoch. No format changes.

## Attacked

On three processes, both requests ran over a wildcard or an alias, with a key and without, while the first or the second index was deleted and filled again, was replaced by an alias in one step,
or had its alias switched. Those without a key ran at cluster version 6 too. No document of the newcomer was touched. If the oldest index is deleted the request ends with a 504, since its
point in time goes with it. The manual did not say so, and now does. The same cause was found in [`epochal restore`](a1-a-restore-took-a-clients-index-for-its-own.md).
