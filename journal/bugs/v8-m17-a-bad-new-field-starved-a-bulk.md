# M17: One bad new field starved a bulk

An independent test of writes sent 20,001 documents, one of them with the new field `"sizes": [38, "XL"]`, while other clients added fields. The whole bulk got a 429 each time.

## The cause

Such a refusal is lifted if somebody maps `sizes` as a keyword. So the coordinator turned the batch away after any growth of that mapping.

## The fix

From cluster version 9, the grounds of the refusal are hashes of the document's own unknown paths, and only a mapping of one of those turns the batch away.
To have the partition find the fault would have put the making of a mapping into the applying of an epoch, where nobody pays for it.

The test is `a_document_at_fault_in_a_new_field_is_refused_though_its_mapping_keeps_growing`. The fix costs a batch about ten bytes for each such path.
