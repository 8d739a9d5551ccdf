# `exists` missed a field that was only stored

We read every failure of OpenSearch's YAML tests of searches in which Epochal had answered with a 200. In one, `exists` on a `binary` with `store` and without doc values found nothing, where OpenSearch finds three documents.

OpenSearch indexes the names of such fields. Here `store` only shapes the answer, so no group knows which documents have the field, and the query took that for none. To index it would be a new feature, and older documents would still lack it.
The query now gets a 400 that names the field. Every other query on such a field was refused already. An object that has indexed fields too goes by those, as before.

**The first fix destroyed documents.** It refused any object around such a field, with the kind of failure that a lenient `query_string` takes for "no match". An attack on the fix showed that a delete by `NOT image:*` then deleted everything.

The test is `exists_does_not_take_a_field_that_is_only_stored_for_missing`. The cost is that refusal.
