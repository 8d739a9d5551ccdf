# A restore refused definitions that a cluster held

An independent test of the operator's tools found two indexes whose backups could not be restored. Reading the code for their like gave a third case.

| The definition | The cause | The fix |
| --- | --- | --- |
| A `total_fields.limit` of -1, from `b2e1ba4` | That release ignored the setting, and took any value. The next wanted a count, also from backups and stored templates. | Any value is taken again, with a warning if it has no effect. |
| 64 settings and 300 fields | A wide index is filled under a raised limit on fields, which made 65 settings. | Another setting waits until the limit is put back. |
| A stored script that no longer compiles | A restore compiled each, and the compiler has become stricter. | A restore stores it as it is. It fails where it is used, as it does after an upgrade. |

The tests are `the_backups_that_the_last_release_could_not_restore_are_restored`, `a_wide_index_with_the_most_settings_is_restored` and `a_stored_script_that_no_longer_compiles_is_restored`.
The cost is that a limit of -1 gets a warning, where OpenSearch refuses it.
