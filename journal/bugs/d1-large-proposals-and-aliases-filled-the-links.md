# D1: Large proposals and aliases filled the links between nodes

## How it showed

With seed 4152 and `--speculate`, the check of promises saw 57 requests fail that should have been served: 37 under `wide-mappings`, and 20 under `alias-patterns` and the two mishaps after it.
The links between its zones carry about 55 MB a second, and were full, while the cores were not.

## The cause

- One bulk proposed the new fields of all its indexes at once, 45 times half a megabyte. The sealer made them wait out their rests. Meanwhile the gateway sent each again every 80 ms, as it does with any proposal
  that has no answer, and members passed those on to the leader. Heartbeats and the watermark's rounds queued behind them on the same connections.
- Each new version of the catalog, which any point in time makes, was sent to every gateway with all aliases. Removed ones counted too, while a pin from their time was open.
- The deletion of an index had its whole mapping sent to every gateway again. That showed once the other two were mended.

## The fix

- A request proposes its new fields in waves of 128 KB. A proposal of 16 KB or more goes by the connection for large slices, and waits longer before its next copy, by its size and up to a second.
- A member leaves out the aliases that the gateway has, as it does with mappings. It goes by the epoch that added them, so switching one alias sends no others.
- Of an index that was deleted, only the epoch of that is sent.

## The test

In `testing/sim/tests/catalog.rs`: `wide_mappings_are_not_sent_again_and_again_while_they_wait`, where each was sent 18 times before, and `a_new_alias_or_a_point_in_time_has_no_other_alias_sent_again`,
where 3 MB were, and `the_mapping_of_an_index_that_is_deleted_is_not_sent_again`. `aliases_that_were_left_out_are_completed_from_any_earlier_version` checks that a gateway still comes to the very same catalog.

With the first two fixes, seed 4205 had no failure under `alias-patterns`, and 13 under `wide-mappings`, all of which began as the indexes were deleted.

## What it cost

A large change to the catalog may take up to a second longer to get past a leader that has frozen. `Omitted`, which is new in cluster version 7, has changed; at version 6 the catalog is still sent whole.

## Attacked

On real processes, 635 random steps made, deleted and made again four indexes, changed their aliases and mappings, and opened points in time, while nodes were killed or frozen in turn. In 790 looks,
every gateway showed just the aliases and fields that it should. A cluster of mixed builds was not tried: nothing is left out before version 7. `testing/reproducers/overload/deleted_mappings_travel_again.py` holds.
