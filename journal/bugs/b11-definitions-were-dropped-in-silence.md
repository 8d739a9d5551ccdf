# B11: Parts of mappings, settings and templates were acknowledged and dropped

## How it showed

`testing/reproducers/mappings/definitions_dropped_in_silence.py` sends eight definitions. Each got a 200, and a search that OpenSearch answers with one hit then found none.

## The cause and the fix

They had no cause in common. Each was put to OpenSearch 3.9, and so were its neighbours.

| What was dropped | Now |
| --- | --- |
| `PUT /alias/_mapping` reached only the write index | It reaches all of them, in one epoch or not at all (`Intent::RemapAll`). `write_index_only` is obeyed. |
| A second `analysis` replaced the first | The gateway merges it with each index's own, setting by setting, and obeys nulls and `preserve_existing`. If another change comes between, it merges again. |
| A template's fields, in an object of which the request said anything | Objects are merged, also where one side writes `a.b`. So is `_meta`, and for a `_template` so are the options of a field. |
| A request's dynamic templates lost to those of a `_template` | They come first. With an `_index_template` they come last, or in the place of a namesake, as in OpenSearch. |
| The objects in a dotted key, or in a `copy_to`, were mapped without the dynamic templates | Each is put to them, and to `dynamic`. One that would be `nested` gets OpenSearch's 400. |
| `{name}` was plain text | It is replaced, and so is `{dynamic_type}`, in keys and values. Refusing it would have refused old backups. |
| An empty string did not get a number's `null_value` | It does. From version 7 on, the coordinator marks each such field (`FieldOption::EmptyIsNull`). |
| `"index.max_*": null` | It resets the settings that fit, but for those that the request names itself. |

## The test

The seven tests of `crates/epochal/tests/api/definitions.rs`. All fail on the build before the fix.

## What it cost

- A new variant of `Intent` and one of `FieldOption`, both from version 7. Before that, the indexes of an alias change one after another.
- A stored source is read again when it is reissued, and must give the values that it gave at first. So a document from before the upgrade
  keeps the old rule for empty numbers until it is next written.
- A change of several mappings that weighs over 18 MB in all, for which no catalog has room, gets a 400 from the gateway.
- Some requests that were half obeyed now get a 400: those that OpenSearch refuses too.

## Attacked

Some 120 indexes were made here, on the last release and on OpenSearch 3.9: dynamic templates with dotted keys and `{name}`, both kinds of template merged
with a request, `_mapping` through an alias, nulls and patterns in settings, and empty numbers.

One write that the last release and OpenSearch both take had become a 400: a dotted key into an object that a dynamic template disables. Now every disabled
object that is mapped at version 7 takes dotted keys, and indexes nothing of them (`FieldOption::TakesDottedKeys`). The test is
`a_disabled_object_takes_dotted_keys`.

A field was taken in place of a template's object, and `{"a.b": []}` did not map `a`. [Both are fixed](e19-small-differences-from-opensearch.md).

## Fields of version 6

**How it showed.** `testing/reproducers/fields_of_version_6_keep_old_rules.py`. At version 6, the dotted key above was still a 400, where `de33e19` took it. And a field
that was mapped at version 6 kept both old rules for ever.

**The fix.** At version 6, an object that a template would disable for a dotted key is mapped with `"dynamic": false`. Nodes of both builds take the key, and index
nothing of it. The first epoch of version 7 gives the new rules to all fields, and notes that in the mapping's growth (`Extent::has_old_rules`), so an older document is still read as it was.

**The test.** `fields_from_before_an_upgrade_get_the_present_rules_with_it`. The reproducer asked for the `null_value` at version 6 itself. That cannot be, since
`de33e19` derives its rows from the same source and mapping, and all replicas must agree. It now finishes the upgrade first.

**What it cost.** A field in `Extent`, and a rule of the coordinator, from version 7. The object that stands in keeps `"dynamic": false`, so it refuses a string in its place, as on `de33e19`.

**Attacked.** Three nodes of `de33e19` got empty numbers in a field, a multi-field, a `copy_to` and nested objects. They were upgraded one by one, with dotted keys written through both builds,
and then restarted, repartitioned and regrouped. A pit from `de33e19` kept its answers at every gateway, old documents kept their hits and sums, and edits gave them the new rule.
`docvalue_fields` [come from the source](../../docs/api.md), so after the upgrade they show the `null_value` of an old document too, as they show any field that was mapped later.
