# T: A restore's request that was held up undid the rules of a mapping

**How it showed.** Found by a tester of the operator's tools, with `testing/reproducers/backups/restore_loses_the_rules.py`. A proxy held up one request of `restore`, and delivered it after its retry.
The command succeeded, but left the index at `"dynamic": false` and without its dynamic templates. So the new fields of later documents were never found.

**The cause.** A restore turns the rules for unknown fields off with one `PUT _mapping`, and puts them back with another. The first stayed valid for as long as [the index's own alias](e24-a-restore-acted-by-name.md),
which is until all indexes are loaded. The templates were put without a key too, so a late copy could bring back one that had been deleted since.

**The fix.** After each mapping that is not the last, the index gets a new alias in place of the old (`Maker::fence`), so no attempt at an earlier request finds it. That change cannot be applied twice either, since it must remove the old alias.
An `Idempotency-Key` would have done less: it lasts for ten minutes, and only from cluster version 7. Templates have no alias, and now get a key.

**The test.** `a_request_of_a_restore_that_arrives_after_its_retry_undoes_nothing`, at cluster versions 6 and 7, failed without the fix. The script holds.

**What it cost.** One more change to the catalog for each index, and for each of its earlier mappings. A copy of a template's request is still applied again if it is over ten minutes late, or at cluster version 6, as any client's is.

## Attacked

A restore's changes and bulks were dropped, left unanswered, and replayed at random during it and after it, at cluster version 7 and beside nodes of the last release; other restores ran through kills and pauses. Mappings, aliases and counts were always those of the backup.
