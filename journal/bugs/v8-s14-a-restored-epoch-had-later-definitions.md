# S14: A restored epoch had later definitions

An independent test of backups restored the epoch just before a bad deployment, and got the scripts, templates and analyzers of that deployment.

## The cause

A segment had only the definitions of its end, and a restore assumed that mappings only grow.

## The fix

From cluster version 9, [each epoch has its own definitions](../operations/history-for-backups.md). Without them, a restore compares all that it asks for at both ends of the segment, and is refused if any differs.

The test is `each_epoch_of_an_outage_is_restored_with_its_own_indexes_and_definitions`. The coordinator keeps up to 8 MB for this.
