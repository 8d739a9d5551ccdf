# T: A patch during a restore missed a field that was mapped later

**How it showed.** Found by a tester of the operator's tools, with `testing/reproducers/backups/patch_during_a_restore_misses_a_later_field.py`. Old documents held a `colour`, which was mapped after them. One that a client patched during the restore
got a 200, and was never found by its colour. Nor was a client's `null` found by the `null_value` of such a field.

**The cause.** Under its earlier mappings, an index that had only gained fields [took clients' documents](t-a-write-during-a-copy-was-never-found.md#attacked) whose keys it knew. A gateway looked at the patch, not at the merged document, and let any `null` pass.
A sibling: under the last mapping, and in a copy, a patch did not map the fields that its document had held while they were ignored, and was not refused either.

**The fix.** A restore bars clients' documents until the index has its last mapping, whatever the earlier ones lack. That is less code. And while an index's rules are suspended, a gateway reads the document that a patch is for,
and refuses the patch if the merged document has an unknown field, as it would refuse that document whole.

**The test.** `a_patch_or_a_null_during_a_restore_is_found_by_all_of_its_fields_or_refused` failed without the fix. The script holds. `a_write_during_a_restore_is_found_by_a_later_multi_field_or_refused` expected
an index that had only gained a field to take writes under its earlier mapping, and now expects the refusal.

**What it cost.** Where a backup has documents from before one of their fields was mapped, clients get a 400 for as long as those take to load. While an index is filled, a patch takes one more read.

## A patch on its way

A patch could be on its way just as the restore or the copy brought its document, so that its gateway read nothing and its partition found it. It was then taken, and mapped none of the document's unknown fields until the next patch.

From cluster version 7, [an epoch's head](t-a-long-copy-undid-deletes.md) says whose rules are suspended, and the partition refuses such a patch as the gateway would have.
`no_patch_is_merged_with_unknown_fields_that_a_restore_has_only_just_brought` was expected to fail, and now passes. It costs each patch of such an index one more glance at its keys.

## Attacked

A tester of the first fix found that a patch passed if an earlier item of its bulk had named its document and failed, with `testing/reproducers/mappings/patch_behind_a_conflict_misses_a_field.py`. The gateway left that case to the partition.
From version 7 the partition now refuses it. At version 6 the gateway does, even where the earlier item would have replaced the document.
`no_patch_passes_with_unknown_fields_during_a_restore_because_it_follows_a_conflict` failed without this, and the script holds.

## What is still open

Partitions at version 6 have no such rule. Searches agree with the mapping meanwhile, which lacks those fields. For a gateway to refuse every patch of a document that is not there would close this, but would stop all upserts for as long as an index is filled.
`no_patch_is_merged_with_such_fields_before_the_upgrade_is_finished` is expected to fail.
