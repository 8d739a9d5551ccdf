# S1: One odd key spoilt every backup

An independent test of backups wrote a document with the key `$serde_json::private::RawValue`. Every later snapshot and backup reported success, and none could be restored.
The same key failed updates and imports, turned `filter_path` off, and changed or dropped a mapping's `_meta`, dynamic templates and analyzers as they were shown.

## The cause

With its feature `raw_value`, `serde_json` reserves that key. A `RawValue` refuses it at any depth, and a `Value` takes the object for the JSON in the key's string. Writes are read by our own parser, which takes it.

## The fix

The feature is off, so no parse anywhere gives the key a meaning. The crate `epochal-json` provides the text of a value in its place, on top of `serde_json`. A test there fails if any dependency turns the feature on again.
The backups' files were whole, so those of `bb576157` restore.

Replicas had used the key's meaning for points, completions and rank features. That stays, since stored documents must be read as they were indexed. Dynamic templates keep it until cluster version 9.

Refusing the key would have left the stored documents and the spoilt backups. A lint cannot see a `Value` inside a derived struct, or behind `parse()`.

The tests are `no_key_is_reserved` and `the_backups_that_the_last_release_could_not_restore_are_restored`. The keys and scalars of a bulk's action lines are now scanned twice, and an update's document once instead of twice. That was not timed.

One loss cannot be mended. If an analyzer or a dynamic template had that very name, `bb576157` left the index's `analysis`, or that template, out of the backup.
