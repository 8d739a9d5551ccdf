# J8: A switch did not replace the objects and analyzers that it redefined

An independent test of tasks gave a disabled object a keyword in `dest.mappings`. The copy kept it disabled. To make an object `nested` got a 400.

## The cause

The source's definition was merged in like a template.

## The fix

What the request defines anew is first dropped from the source's definition. An object without a `type` or `enabled` only leads to its fields, and keeps the others. To replace that too would drop the siblings of a changed field in silence.
Analyzers, filters and similarities follow the same rule.

The test is `what_a_switch_defines_anew_is_replaced_whole`. A request that gives an object its `type` must now list all of its fields.
