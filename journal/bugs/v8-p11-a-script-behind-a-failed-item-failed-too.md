# P11: A sound script behind a failed item got a 409

An independent test of scripts sent a bulk in which an item failed, and a later script for the same document added a field. The script was refused as if its document had changed.

The gateway's trial of scripts took every earlier write for applied, and so mapped the wrong fields. [The rehearsal](v8-m10-what-was-never-stored-chose-a-type.md) that has replaced it
decides each write as its partition would, and checks that it fits the mapping if a later one builds on it. That check is what the fix costs.

The test is `a_field_is_mapped_just_if_a_stored_version_has_had_it`.
