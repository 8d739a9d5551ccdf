# E25: A patch was applied without the fields that would have made its document too costly

**How it showed.** A long text was written while `dynamic` was `false`. Then a template came that gives it 60 multi-fields. A patch of its document was acknowledged, but the text stayed
unmapped, and did not find it. OpenSearch maps all of the merged document.

**The cause.** Before it adds a field, a gateway checks that the document would fit the mapping, and held it to the limit of a new one. It let a patch that failed so go on without the fields.
An `_update_by_query`, or the same source written again, got a 400.

**The fix.** In an index whose documents may hold fields that it passed over, cost is no reason for a gateway to withhold a field. The partition then
[does not hold the later fields against the edit](a8-what-was-accepted-was-later-refused.md#later-fields-that-multiply-a-document), as if they had been mapped by request. A patch that is too costly for the gateway to merge
brings the fields of its old version, where it brought none. Before cluster version 7 the partition would refuse such a document for good, so the patch gets a 400, and nothing is mapped.

**The test.** `an_edit_maps_the_ignored_fields_although_they_make_its_document_too_costly_for_a_new_one`, which failed before: the patched document was not found.

**What it cost.** In such an index, a new document that is refused for its cost leaves its fields mapped. No format changed.

## Attacked

In a cluster that `de33e19` had made, that build acknowledged such a patch and left the text unmapped. This one, still at version 6, gave a 400. `before_version_7_a_patch_whose_ignored_fields_are_too_costly_is_refused_and_maps_nothing`
now tests that, and that a patch which shortens the text goes through. At version 7, a gateway of 768M refused the patch, since checking the new fields needs more than a request may have there.
