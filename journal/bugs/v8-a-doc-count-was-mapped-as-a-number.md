# A document's `_doc_count` was mapped as a plain number

**Who found it.** An independent test of clients.

**How it showed.** A summary with `"_doc_count": 45` counted once in its bucket, and 45 times in OpenSearch: `testing/reproducers/doc_count_of_a_document_is_ignored.py`.

**The cause.** It was not known as a metadata field.

**The fix.** From cluster version 9, a document that would add this field gets a 400 that names it.
To refuse it as `_id` is refused would have made stored documents uneditable, and their backups unrestorable. To refuse the aggregations would have let one document stop all facets of its index.
So it is [still ignored](../../docs/open-bugs.md) where the mapping has it already, adds no fields, or once added none.

**The test.** `a_doc_count_is_not_mapped_as_a_plain_number_but_stored_ones_stay_editable`.

**What it cost.** The member must be renamed before such a document is written or copied to a new index.
