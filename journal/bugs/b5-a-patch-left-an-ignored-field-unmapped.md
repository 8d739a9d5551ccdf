# B5: A partial update left unmapped the fields that its document had while they were ignored

**How it showed.** A document was written while `dynamic` was `false`, and patched once it was `true`. It was not found by its older field:
`testing/reproducers/mappings/patch_leaves_an_ignored_field_unmapped.py`. OpenSearch maps all of the merged document, and nothing if the patch changes nothing.

**The cause.** Only gateways add fields, and they saw only the patch. A partition cannot hand the item back, as a bulk's items share an epoch.

**The fix.** In an index whose rules have ever changed, and let some unknown field in, the gateway reads the documents that a request patches, a few megabytes at a time
(`gateway/write/patched.rs`). Only one with an unknown field is merged, and mapped as a whole write would be. A patch whose document cannot be mapped fails alone. If the new fields
would only make it too costly, it [gets them all the same](e25-a-patch-was-applied-without-its-costly-fields.md). The read is at or after the last change of the rules, and a later change turns the batch away, so no version escapes.

**The tests.** `a_patch_maps_the_fields_that_its_document_had_while_they_were_ignored` and `a_patch_fails_alone_if_its_document_cannot_be_mapped` failed before.
`a_patch_maps_only_what_will_be_written` guards the other side. The reproducer holds. So did 25 races of patches, writes and the change on three processes, at version 7 and again beside a node of `de33e19`,
300 patches while one node was frozen and another killed, and a document of 7 MB on nodes of 768 MB.

**What it cost.** In such an index, which every restored or copied one is, a patch takes a fresh watermark and a read of its whole document. With a debug build on three processes of a busy machine, the median patch took
15.5 ms against 14.5 in another index, and a bulk of 1,000 took 80 against 54. A second run had 13.3 against 14.2, and 46 against 43. Other indexes pay nothing. No format changed, and it holds at each upgraded gateway.
Keeping the epoch of the change would spare the source of a newer document, but not the read.

## Behind a failed write

A tester of later fixes found that a patch whose document cannot be mapped got a 200, and mapped nothing, if an earlier item of its bulk named that document and got a 409 (`patch_behind_a_conflict_passes_the_limit.py`,
and `half_an_emoji_behind_a_conflict_misses_a_field.py`). The gateway had let it pass, since it might meet a new document. Now only an item whose conditions hold for the document counts.
`a_patch_whose_document_cannot_be_mapped_fails_also_behind_a_conflict` failed without this, and the scripts hold.

**That cured only conflicts.** The partition may refuse the earlier item for a bad value too, or because another client has just written. No gateway can foresee that, and to refuse the patch always would
fail sound bulks that replace such a document and then patch it.

**So the gateway no longer guesses.** From cluster version 8, it sends its refusal along with the patch, with the `_seq_no` of the version that it read. The partition applies the refusal just if the patch meets that version.
Any later version had its fields mapped as it was written. The other way was to have the partition look for unmapped fields in the merged document, which would parse it once more on every replica.
`a_patch_whose_document_cannot_be_mapped_fails_also_behind_a_bad_document` failed before. `a_patch_fails_just_if_it_meets_the_version_that_cannot_be_mapped` has nine sequences of earlier items.
