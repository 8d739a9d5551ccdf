# Excluding an alias

**Decided:** from cluster version 10, an expression is read as OpenSearch reads it (`api/names/`). A request that destroys data refuses an exclusion that does not spare the index which it names.

## The problem

To exclude an alias excluded all of its indexes. So `f-*,-f-red` found nothing, though `f-blue` was left on the same index.

## What OpenSearch 3.9 does

It reads the expression twice, and the two readings know nothing of each other.

1. **For the indexes,** a wildcard becomes indexes at once, and an alias that is given by its whole name stays a name until the end. An exclusion by a whole name removes only that name, and one by a pattern removes indexes.
2. **For the filters,** every name stays a name. An index is searched through the filters of those of its names that are left, and whole if none is.

So an exclusion can widen a search: `f-*,-f-red,-f-blue` finds the whole index. And `logs-*,-logs-current` spares nothing.
Of 29 expressions, 0.9 differed in 17, and the two readings above agree in all, for a search and for `_mapping`.

## The options

| Option | Verdict |
| --- | --- |
| Take back only the name, and search an index only if a name of it is left | It is what one would design. But it differs from OpenSearch wherever the last alias of an index is excluded, or a pattern is. |
| OpenSearch's rule everywhere | After an upgrade, `POST /logs-*,-logs-current/_delete_by_query` would empty the very index that it used to spare. |
| **OpenSearch's rule, and a refusal where it would destroy what an exclusion names** | Chosen |

The refusal is for `_delete_by_query`, `_update_by_query` and the deletion of indexes. It lets `t-*,-t-vip` through if all those aliases have filters, since other filters then still bound the request.
`_close`, settings, copies and snapshots follow OpenSearch, since they lose nothing.

## Deleting by a list

`DELETE /a,b` chooses its indexes at one epoch, and proposes the `remove_index` actions that `_aliases` already has. So it needs no new message, and deletes all or none. It is proposed even if a pattern
fits nothing. Otherwise its idempotency key would stay unclaimed, and a retry would delete an index that was made meanwhile.
