# `exists` missed a field that was only stored

We read every failure of OpenSearch's YAML tests of searches in which Epochal had answered with a 200. In one, `exists` on a `binary` with `store` and without doc values found nothing, where OpenSearch finds three documents.

OpenSearch indexes the names of such fields. Here `store` only shapes the answer, so no group knows which documents have the field, and the query took that for none. To index it would be a new feature, and older documents would still lack it.
The query now gets a 400 that names the field, also if it asks for an object around it. Every other query on such a field was refused already.

The test is `exists_does_not_take_a_field_that_is_only_stored_for_missing`. The cost is that refusal.
