# M16: `ignore_malformed` refused an object, and a change of it was not obeyed

An independent test of imports got a 400 for `"price": {}` under `ignore_malformed`. It also turned the setting on, and mapped fields went on refusing values.

## The cause

Only scalars were left out, and a field took the settings into its options once, when it was mapped.

## The fix

From cluster version 9, objects are left out too, and mapped fields follow when `ignore_malformed` or `coerce` is turned on. A mapping does not record an option that equals its default, so a field that was given `false` follows as well.

The opposite change gets a 400 if it would reach a field. Obeying it would leave stored documents that no longer fit, and so could not be restored.

The test is `a_change_of_leniency_is_obeyed_by_mapped_fields_or_refused`. That of objects is `an_object_is_left_out_like_any_other_malformed_value`. To become stricter, an index needs a switch.
