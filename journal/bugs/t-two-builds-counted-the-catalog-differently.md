# Two builds counted the catalog's versions differently

## What happened

The check of promises upgraded a cluster of the real `b2e1ba4` to `f64f510` (seed 6101). Within a second of the first upgraded node's start, fresh reads used an older catalog.
They searched the old side of an alias that had been switched, found a deleted index, missed a new index or field, and got a 404 for a point in time that had just been opened: 29 wrong answers in 15 s.
Then both gateways of the old build panicked in `Catalog::complete`, and answered with 503s for the rest of the run.

## Why

Each call of `edit_catalog` or `prune_catalog` raises the catalog's version. A gateway tells any member which version it has, and is sent only what has changed since. So all members must count alike.

`243b89b` added a second call of `prune_catalog` where a deleted index is dropped, to forget its conversion. At version 7 there is no conversion, so the line seemed to do nothing.
But the new member's count ran ahead by one for each such index, also for those in the log that it replayed. A gateway that had heard from it then seemed to the old members to know changes that it had never seen.

## Why nothing else showed it

The simulator and the plain check of promises let the new build pass for the old one, so both sides counted twice. The rolling upgrade from the real release deletes no index before it is finished.

## The cure

One call does both. **The number of edits to the catalog is part of what members must agree on,** even where an edit changes nothing.
Run `testing/promises/check.py --upgrade-from` after any change to the coordinator's state. [The results](../../results/promises.md) have the runs before and after.
