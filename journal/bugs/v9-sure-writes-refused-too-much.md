# The rule that a write must be sure refused too much

An independent test of [that fix](v8-m10-a-rehearsal-was-trusted.md) found three faults, and its author a fourth. No release had them.

| How it showed | The cause | The fix | The test |
| --- | --- | --- | --- |
| One busy document kept a bulk of 50,000 scripts out for good | After three defeats, no item with an id could bring a field | Only the documents that have changed are given up | `a_bulk_brings_its_field_by_another_document_if_the_first_never_rests` |
| 235 of 900 documents that each brought a field got a 429 | The forecast counted the lookups of keys twice | It adds only those for later fields | `a_bulk_is_taken_whole_though_each_document_has_all_earlier_fields_and_a_new_one` |
| A `_reindex` to an invalid name got a 200 if it wrote nothing | The name was checked only as [the index was made](v8-a-reindex-made-a-destination-for-nothing.md) | It is checked at the start | `a_reindex_makes_its_destination_only_if_its_script_writes_there` |
| With 100 clients whose scripts each add a field to one document, 190 of 300 updates had an unknown outcome | They take turns, and waited for those until their time ran out | One that is defeated late gets a 429 | `scripts_with_new_fields_time_out.py` |

The last had [a later fix](v9-scripts-with-new-fields-took-turns.md). Such scripts got through at only some 30 a second, so most of those 300 were refused. Before the rule 101 of them failed, and 5 on `bb576157`, which mapped every field unchecked.
To trust a script that has brought the same fields twice would be quick, but would let a write that is not stored choose a type again.
