# A8: Later fields times many groups took a node past its memory

**How it showed.** With a write key, a `_reindex` or a patch of one document of a megabyte took nodes of 1G past that within seconds: `testing/reproducers/overload/later_fields_times_groups_pass_memory.py`.

**The cause.** An [outgrown](a8-what-was-accepted-was-later-refused.md#later-fields-that-multiply-a-document) document may always be as large as it has been indexed already, and that was measured in one group's row.
A copy was excused all the fields that its source index has, also those that came after the original. And a document has a row only in the groups of its id and its terms. So one without words could be
grown in a single group, and then be given words.

**The fix.** A copy names the fields that its original was indexed in, and only those count as borne. What has been borne excuses no more rows than the old version would get now.

**The tests.** `a_copy_is_excused_only_the_fields_that_its_original_was_indexed_in` and `later_words_may_not_carry_a_large_row_into_every_group`, in `crates/replica/tests/budget.rs`, which fail without the fix. Each of the script's two ways showed the defect before.
Now both get a 400, and no node took over 400 MB.

**What it cost.** A field in a write, from version 7. An edit that is beyond its grant because of the groups reads its old version once more.
