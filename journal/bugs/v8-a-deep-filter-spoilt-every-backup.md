# An alias with a deep filter spoilt every backup

**How it showed.** An independent test of the operator's tools gave an alias a filter that was nested as deeply as a request may be. `backup` failed, and a snapshot was a `SUCCESS` from which that index could not be restored:
`testing/reproducers/backups/deep_alias_filter_spoils_every_backup.py`.

**The cause.** A saved definition puts two levels around an alias, and a restore's request three. [The same mistake](v8-a-deep-template-spoilt-every-snapshot.md) had been mended only for templates.

**The fix.** Whatever reads a saved definition, or a restore's request, allows three more levels. To refuse such filters would have left the stored ones and their snapshots.

**The test.** `an_alias_with_the_deepest_filter_is_restored_from_a_backup_and_from_a_snapshot` failed before.

**The cost.** None.
