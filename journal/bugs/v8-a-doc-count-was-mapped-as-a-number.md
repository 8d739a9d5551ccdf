# A document's `_doc_count` was mapped as a plain number

**Who found it.** An independent test of clients.

**How it showed.** A summary with `"_doc_count": 45` counted once in its bucket, and 45 times in OpenSearch: `testing/reproducers/mappings/doc_count_of_a_document_is_ignored.py`.

**The cause.** It was not known as a metadata field.

**The fix.** From cluster version 9, a document that would add this field gets a 400 that names it.
To refuse it as `_id` is refused would have made stored documents uneditable, and their backups unrestorable. To refuse the aggregations would have let one document stop all facets of its index.

That left it ignored where the mapping has it already, adds no fields, or once added none: `testing/reproducers/mappings/unmapped_doc_count_is_ignored.py`.
So the partition now refuses any write that would give a document the member, which it knows from the old version. Restores and live reindexes are let through, and so is a write with an external version while one of those fills its index.
`import` sends such writes, and so looks for the member itself. A document that has it from before still counts once.

**The tests.** `a_doc_count_is_not_mapped_as_a_plain_number_but_stored_ones_stay_editable`, `no_write_gives_a_document_a_doc_count_whatever_its_mapping` and `a_doc_count_from_before_version_9_is_restored`.

**What it cost.** The member must be renamed before such a document is written or copied to a new index. Each source is searched for two strings.
