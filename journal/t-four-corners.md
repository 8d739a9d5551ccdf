# T: Four corners of `exists`, `copy_to`, `must_exist` and CSV

**How they showed.** Testers of the core, of clients and of the fixes saw them in passing. `tools/reproducers/four_corners_are_wrong.py` showed all four, and OpenSearch 3.9 was asked for the first three.

| What happened | The cause | The fix | The test |
| --- | --- | --- | --- |
| `exists` matched an object inside a `flat_object` | It counted the values of the keys below. | Only the whole does. | `in_a_flat_object_only_a_key_with_a_value_of_its_own_exists` |
| A `copy_to` could lead from outside a nested object into it | Nothing checked that. | A new field with one gets a 400. | `a_copy_may_not_lead_into_a_nested_object` |
| An alias with `must_exist` could be removed twice in one request | Removals go by the aliases at the start. | That one also needs it to be there still. | `an_alias_that_must_exist_cannot_be_removed_twice` |
| CSV took `9007199254740993.5` for a whole number | It was read as a double. | Its decimals are looked at too. | `a_fraction_that_is_sent_as_a_string_is_not_cut_off_either` |

Each test failed without its fix, and the script holds. `a_flat_object_is_searched_by_key_or_whole_and_adds_no_fields` had required the old `exists`, and now requires what OpenSearch answers.

**What it cost.** A gateway of `de33e19` answers that `exists` as before, and a query that relied on it must name a key with a value. Fields that exist or are restored keep their `copy_to`, but `PUT /index` under an older template with one gets the 400.
A `copy_to` is not checked again if its target's object is mapped as nested later.
