# T: Four corners of `exists`, `copy_to`, `must_exist` and CSV

**How they showed.** Testers of the core, of clients and of the fixes saw them in passing. `testing/reproducers/search/four_corners_are_wrong.py` showed all four, and OpenSearch 3.9 was asked for the first three.

| What happened | The cause | The fix | The test |
| --- | --- | --- | --- |
| `exists` matched an object inside a `flat_object` | It counted the values of the keys below. | Only the whole did, but [that was undone](#what-is-still-open). | `in_a_flat_object_only_a_key_with_a_value_of_its_own_exists` |
| A `copy_to` could lead from outside a nested object into it | Nothing checked that. | A new field with one gets a 400. | `a_copy_may_not_lead_into_a_nested_object` |
| An alias with `must_exist` could be removed twice in one request | Removals go by the aliases at the start. | That one also needs it to be there still. | `an_alias_that_must_exist_cannot_be_removed_twice` |
| CSV took `9007199254740993.5` for a whole number | It was read as a double. | Its decimals are looked at too. | `a_fraction_that_is_sent_as_a_string_is_not_cut_off_either` |

Each test failed without its fix. [A later fix](e47-actions-on-aliases.md) covers the other spellings of `must_exist`.

**What it cost.** Fields that exist or are restored keep their `copy_to`, but `PUT /index` under an older template with one gets the 400.

**Other ways to a bad `copy_to`.** OpenSearch also refuses a target that is any object, and a later change of the mapping that makes it one or puts it inside a nested one.
`source/copies.rs` now checks both orders, and documents that bring a new object. A fault that an index already has is let be.

## What is still open

**The fix for `exists` was undone.** A tester of it found that during an upgrade, old and new gateways gave two answers under one point in time, and a scroll ended after 10 of its 30 hits (`upgrade_changes_exists_in_a_flat_object.py`).
That is worse than the difference. It is now cured [by the cluster version of the epoch that is read](t-searches-go-by-their-epochs-version.md).

The same tester reached the other three by other spellings: a pattern with `must_exist` that fits an alias just removed, a `copy_to` that names the nested object itself,
and a fraction of over 15 digits with an exponent. All three are cured too, and `three_corners_remain.py` holds.
