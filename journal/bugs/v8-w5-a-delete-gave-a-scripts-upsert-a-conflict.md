# W5: A delete gave the upsert of a script a conflict

An independent test of [the fix for M10](v8-m10-what-was-never-stored-chose-a-type.md) raced writers with new fields. Scripted upserts in bulks got a 409 beside a delete, in 16 of 20 rounds. No release had this bug.

## The cause

The unused `upsert` of a script was neither mapped nor guarded. If it came to be stored, its field counted as one that the script had made up.

## The fix

It is treated as any other `upsert` is. From cluster version 9 it is guarded, so the item gets a 429, which clients send again. Before that version it is mapped, as the manual says.

The test is `the_upsert_of_a_script_gets_no_conflict_from_a_delete_that_overtakes_it`. Until the upgrade is finished, such an `upsert` can choose a type, as it did in `bb576157`.
