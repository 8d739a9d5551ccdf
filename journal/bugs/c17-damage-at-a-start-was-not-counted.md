# C17: damage at a start was not counted

## How it showed

`damage_found` stayed 0 when a node found its identity or the coordinator's files damaged at its start (`testing/reproducers/storage/damage_at_start_is_not_counted.py`).

## The cause

Those two places did not call `count_damage`.

## The fix

They do.

## The test

`damaged_replicas_keep_their_files_until_the_peers_have_a_log_for_them` checks the coordinator's count, and `a_damaged_identity_is_counted_at_a_start` the other.

## What it cost

Nothing.

## Attacked

The reproducer held. Nothing was found.
