# A small bulk to many wide indexes passed the memory

`amplify --seed 52091 --first 28 --cases 1` found this. One word for each of 256 indexes of 500 fields took a node of 768M to 1.9 GB: `testing/reproducers/overload/small_bulk_to_many_wide_indexes_passes_memory.py`.

## The cause

Each field has a column in every group's memtable. A column began with room for 256 values, and one of keywords with 6 KB more. It was priced at 34 units, though a unit is to stand for at most a byte.

## The fix

A column begins without spare room. From cluster version 9, each column beyond an epoch's first 10,000 at a partition costs 1,500 for each group. That counts against the request's later items, as distinct keywords do, and towards the pace of writes.
The script's largest node now took 357 MB. The tests are `a_column_of_one_value_takes_little_memory` and `the_columns_of_many_wide_indexes_are_paid_for_and_those_of_one_are_not`.

| Other option | Why not |
| --- | --- |
| No free columns | A partition cannot know which columns the groups have. Every write to a wide index would be paced as a costly one. |
| Counting a column's overhead in its memtable's size | It was built. One row of 2,500 fields would then fill a small node's memtable, so that each write made all the columns anew. |
| A limit on all fields that goes by `--memory` | It would refuse mappings that work today because most of their fields are seldom used. |

## What it cost

A node of 768M takes 96 of the script's 256 items, and the others get a 429. A column grows a few more times in each memtable, which was not measured.

## What is left

If such bulks go on, the node still passes its budget: `testing/reproducers/overload/steady_writes_to_very_many_fields_pass_memory.py`. With the second option above, one bulk every five seconds took it to 1,153 MB, of which 631 MB stayed.
Eight at a time, into keywords and on three cores in all, took it to 1,657 MB, and another client's writes timed out. What stays is probably the segments, which by their types keep some 350 bytes for each column.
A cure has to leave those in the mapped files, and pace writes by what the groups' memtables really take.
