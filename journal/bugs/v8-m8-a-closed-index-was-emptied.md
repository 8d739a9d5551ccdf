# M8 and K20: a closed index was searched and emptied

An independent test of options closed last year's index in order to keep it. A `_delete_by_query` of a pattern then deleted its documents. The manual admitted this, and that `blocks.read_only` let mappings and settings change.

## The cause

`_close` recorded nothing in the catalog. Only the deletion of an index looked at `blocks.read_only`.

## The fix

From cluster version 9, a closed index has the setting `verified_before_close`, as in OpenSearch. Settings already have a history, change for several indexes in one epoch, and go into every kind of backup. So being closed needed no format of its own.
Closing outdates the targets of writes that are under way. Clients' reads ask `Reader::check_open`, and the cluster's own reads, such as a backup's, do not. A pinned read also looks at the watermark's epoch.
The first draft looked at the catalog's latest state there, which would have shown a close that was not yet confirmed. It also refused `_close` during an upgrade, which would have broken programs that send it around a change of synonyms. They get the old warning until version 9.

A closed index is restored closed, though OpenSearch opens it. Otherwise a restore would expose it to the very patterns that it was closed against.

The coordinator refuses changes to the definition of an index that is read-only, in `state/bars.rs`. The same place refuses an alias for an index that a restore still hides, which was a lead of the test of backups.

The tests are in `api/closed.rs` and `operators/snapshots/closed.rs`. Each write request looks its names up in the catalog once more.
